# Salvos between machines

## The question

[Arming](arming.md) was worked out against [replayed weather](recorded-weather.md), which matches real machines at a link offset of 100 ms and not at 250 ms.
On 27 ordinary virtual machines, how many of half a Larkspur's big salvos now fail, beside 0.6.0 on the same set? Does take time still grow with the offset?
One machine cannot say, since the replay does not show that growth even for 0.6.0.

## The runs

`bench/across.py prepare --larkspurs 0.5 --seconds 100 --breakaways 0 --shape '--mtu 59000 --room-machines 3 --core-routers 4 --link-offset 100ms'`, on one set of machines
with 4 cores each, and 2 for replicas and operators. Chrony steered their dates. Their traffic went through tunnels that use their own cores, and their processors may differ by a factor of two.
No machine was picked, and no run was dropped. The runs are in the order made. "Armed" is commit c0674ab7.

| Build; offset | Time withheld: mean, worst machine | Big salvos failed; median; slowest, ms | Small salvos failed | Singles failed; median, ms | Split | Clean | Cores |
|---|---|---|---|---|---|---|---|
| armed; 100 ms | 7%, 43% | 0 of 50; 103; 198 | 2 of 3,314 | 3 of 4,937; 48 | 2 | 99.970% | 8.7 |
| 0.6.0; 100 ms | 8%, 51% | 4 of 50; 115 | 132 | 85; 36 | 124 | 99.951% | 7.4 |
| armed; 250 ms | 10%, 42% | 0 of 50; 133; 304 | 6 | 2; 42 | 5 | 99.968% | 10.3 |
| 0.6.0; 250 ms | 9%, 37% | 1 of 50; 82 | 40 | 15; 35 | 28 | 99.993% | 7.8 |

Nothing was misaligned. The first and last runs ended with protection not restored, on 1,199 and 278 counts.

## What they show

- Takes of all sizes failed 13 times, against 277. Fifty big salvos cannot prove a share of 1%.
- That costs time. The median single take is 7 to 12 ms slower, and the median small salvo 21 to 39 ms.
- The median big salvo at 250 ms was 30 ms over that at 100 ms, where a frame is the aim. One run each cannot separate the offset from the weather.
  The guess that 0.6.0 slows with the offset did not hold here either: it was quicker at 250 ms.
- The armed build used 17% and 32% more CPU, which matters on machines that are short of it.
- Few of its unclean frames were marked: 872, and then none. The rest were late, or fell in a stall of the judge's reader. A longer offset did not cure those.

## What failed

The first start was refused on every machine. Links between hosts may now inject delay only with `allow_faults`, and `bench/hosts.py` did not write that. Run `fabric check` on the plant before borrowing machines.

## The second question

Those runs kept no logs or counters. Where do an armed salvo's 100 ms go, and which part grows with the offset? Are frames late because a node's CPUs stall for longer than it writes ahead?
Why is protection not restored? And does a room, or the leader, come back from a real power cut at peak? The replay shows none of these, so the same 27 machines are needed, with tracing added.

## The third question

The [two changes](late-is-not-lost.md) that came of that were tried only in simulation. Do they hold on the machines, and what loses frames next?

## Those runs

The first four were on one set of machines and the last on another, all with tracing added.

| Build; offset; length | Withheld: mean, worst | Big salvos failed; median; slowest that cut | Other takes failed | Clean | Cores |
|---|---|---|---|---|---|
| ff4586c3; 100 ms; 80 s | 10%, 52% | 0 of 40; 123; 368 | 7 of 6,590 | 99.894% | 10.5 |
| that, always 45 ms ahead | 8%, 25% | 1 of 39; 114; 237 | 7 | 99.920% | 9.4 |
| ff4586c3; 250 ms | 7%, 39% | 2 of 40; 124; 490 | 6 | 99.918% | 10.1 |
| ff4586c3; 100 ms, with power cuts | 8%, 54% | below | | | |
| 2aef9161; 100 ms; 200 s | 7%, 27% | 0 of 100; 111; 338 | 16 of 16,792 | 99.969% | 9.5 |

- An armed salvo's nodes were ready 41 ms after its hints left, at the median. The planned entry took 19 ms more, its margin 41, and the wait for the frame 10.
- The median did not grow with the offset this time.
- In the last run one room's machine was starved for several seconds. It had 82% of the unclean frames, and was the only one to keep a big salvo waiting over 50 ms.

**Power cuts.** A room's three machines lost power for 4 s, and then each replica's in turn, the leader's last. By its own counters the room played again about half a second after its processes started.
`up` took 20 s more to say so, since some take was always pending; that is fixed. The room's witnesses waited for it, so they saw only the last 35 s, and that run cannot check the room's promises before then.
The other rooms had no marked frame from the room's return on, and the judge found no lost change.

## The fourth question

Do moves still leave holes, and does protection return? Does shared memory within each machine spare it wake-ups, and so stalls? And the power cuts need a run in which the room is watched from its return.

**Power cuts at fa77d1a9,** on a third set, for 70 s. The room lost power 2 s in, for 4 s. It played 0.8 s after its processes started, and its witnesses began 2.3 s after that.
The judge's only charges were `false_live` for that room, and those that it listed fall in the seconds that no witness recorded.

| 7 s around the cut of | Clean | Big salvos failed; slowest, ms | Slowest single, ms |
|---|---|---|---|
| a follower | 99.11%; a venue's routers were up to 109 ms behind just then | 0 of 4; 366 | 307 |
| the other follower | 99.997% | 0 of 5; 126 | 251 |
| the leader | 100% | 0 of 5; 224 | 242 |

The calm run that was to follow did not start, since we began it while the last still held the operators' port.

## The fifth question

A share of 1% needs 500 salvos. Over that many, on fresh seeds and beside 0.6.0 on one set, do the limits hold?

These ran in this order on a fourth set, with no tracing. "New" is 9f1fb064.

| Build; offset; length | Withheld: mean, worst | Big salvos failed; median; p99; slowest | Other takes failed | Split | Clean | Cores |
|---|---|---|---|---|---|---|
| new; 100 ms; 340 s | 7%, 28% | 0 of 170; 121; 276; 493 | 21 of 28,451 | 8 | 99.874% | 8.4 |
| 0.6.0; 100 ms; 200 s | 6%, 15% | 7 of 100; 74 | 299 of 16,834 | 172 | 99.523% | 7.5 |
| new; 100 ms; 340 s | 7%, 26% | 0 of 170; 115; 259; 263 | 23 of 28,107 | 10 | 99.962% | 8.2 |
| new; 100 ms; 340 s | 5%, under 15% | 0 of 169; 106; 188; 240 | 45 of 28,413 | 17 | 99.965% | 7.4 |
| new; 250 ms; 120 s | 5%, 19% | 0 of 60; 113; 331; 331 | 9 of 9,954 | 3 | 99.988% | 8.5 |

None of 509 failed, protection returned in every new run, and the median does not follow the offset. The pooled p99 of 255 ms and 99.93% clean miss their limits, so no larger plant was tried.

Three leads are left.

- In the third new run, two machines each lost about 10,000 frames within one second, though neither lost much CPU time. It was not traced.
- Only a pinned process has a standby thread, and the starved room's processes counted no turn by one. It is meant for just such stalls.
- An armed salvo waits for its slowest node, and the next for the same destinations waits behind it. In the traced runs, that was the tail.

## The sixth question

Can these machines carry 99.99% of frames at all? `bare_across` sends the same bytes along the same paths on the same ticks, and does nothing else.
And does a standby thread help a process that is not pinned? Each room's machine has two nodes, so giving it to one of them compares the two in the same weather.

These ran in this order on a fifth set. The product is 6efe4b58 with [a patch](../experiments/starved-hosts), and its routers had standby threads too.

| Run | Clean | Big salvos failed; median; slowest that cut |
|---|---|---|
| bare, 100 s: writing 8, 35 and 100 ms ahead | 99.985%; 99.987%; 99.989% | |
| standby threads on any CPU, 160 s | 99.685% | 1 of 80; 124; 403 |
| bare | 99.987%; 100%; 100% | |
| standby threads on the CPU of whoever cues them, 160 s | 99.9955% | 1 of 80; 86; 141 |
| bare | 99.991%; 100%; 100% | |

**So the machines are no excuse.** A loop that writes 35 ms ahead gets 99.996%. One that writes 8 ms ahead, as a calm node does for the sake of quick takes, gets 99.988% and just misses.
The loop needs almost no CPU time beside the tunnels', though, and a room's six processes need 0.6 cores.

The two product runs differ by their weather, not their design. In the first, one room's machine was starved for about 30 s and lost 77% of the frames.
Its witness never stalled for over 34 ms, yet its nodes fell up to 95 ms behind. We take it that the host gave each CPU short turns with long waits between, which costs a thread that has work to do far more than one that only looks.

| Option | Result | |
|---|---|---|
| A standby thread on any CPU | Those nine nodes lost 12.7 s in late turns, and the other nine 14.3. On the starved machine they lost 42,588 frames against 44,987. | Dropped |
| That, on the cueing CPU, which is known to be awake | 0.76 s against 0.91, and 800 frames against 805. | Dropped: CPUs stall together, or in the middle of a turn |
| Keep the second plane shed while the host is still `slow` | The starved node went into overload seven times, four of them within 1.5 s of the last one's end. In simulation, over 12 runs, holding lost 6,327 frames against 7,322, and failed 82 big salvos against 80. | Dropped: too little for the protection that it costs. It was not tried on machines, which give about one such spell in five minutes |

## The seventh question

Flows that move off a slow router now keep their old way until the new one delivers. With that, do 500 salvos on the release's code meet the limits? If not, does a quarter of a Larkspur on the same machines?

Three runs of 2e75c023 have no verdict: we gave the machines back without seeing that three rooms' records had not been copied. The run of 0.6.0 did not start, and the quarter was not run.
