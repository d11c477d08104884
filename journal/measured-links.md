# Measuring links, in place of believing the plant file

## The problem

Every drill made its long links with `delay`, which the product injects and so also knows. Real plants state `latency`, or nothing. A model that tested on links of
that kind found two bugs which no drill could have shown.

- Of the salvos sent to the leader, 45% missed their frame, and were told that their hints had been late. One structure held both the injected faults and the stated
  latency, and the least time on the wire was read from `delay` alone. On a real link that was zero, so the journey was taken for a hold-up.
- A link of 30 ms played black at a link offset of 55 ms. `check` found nothing, and `why` blamed the packets. A clock that is unsure by 30 ms outputs that much early,
  on purpose, and nothing counted that.

## What was built

A link has a **timing**, which plans read, and its **injected** faults, which the runtime reads. Clocks read both, since an injected delay is known to be even.

Each process already had a round trip from every clock exchange. It now floods, with its link states, how far each link is from the file, and how far its own clock **leans**.
`Paths` holds those figures and puts them in the ports that it gives out, so every function of a path follows them without a new argument.

| How figures reach the planners | For | Against |
|---|---|---|
| as editions | one mechanism | 61 methods run for each, and a changed link is replaced |
| through the log | all see the same figures | a cut-off node could not follow a reroute, and the log itself needs them before it can elect a leader |
| **flooded with link states** | needs no registry; a plant that is as stated floods nothing | processes differ for as long as the flood takes |

It was thought that all processes must derive the same slots, which would have meant the log. They need only agree on the phases, and those still come from the file.
A longer link just makes its router wait for a later slot, which each works out alone. The cost is up to a slot for each link whose delay is unstated.

A figure is the least sample of a 250 ms window, and moves only as far as three windows agree, in steps of 0.25 ms. A clock's step spoils two at most. The file is a floor for what
is planned, but not for the least time on the wire: a generous `latency` would otherwise pass late hints as punctual.

A round trip was at first split evenly, so a queue in one direction counted as half, and [takes played black](bugs/queue-on-the-way-back-refuses-takes.md). Each direction is now timed in plant time. We had feared that
a router's step would then read as a delay of any size. But a step leaves the round trip alone, so while either clock is in doubt, a direction may change only by some part of what the round trip has.

## Jitter, loss and rate

Nothing is sent to measure them. Gaps in the Syncs' numbers give loss and the length of its bursts, but at 25 Syncs a second, four losses at 0.1% take minutes. So hellos also count the media's datagrams.
A rate shows only once a link is full. Loss alone must not pass for that, or a lossy link would refuse takes, so it takes a queue in that one direction too.

On real processes, behind a mock network of 30 ms and 2% loss in bursts of 20 ms, the two directions measured 30.25 ms, 2.1% and 3.0%, and bursts of 10 and 29 ms.
That run also showed a full link with no rate: its queue had been there from the start, and so was taken for its length. Hellos leave right behind a slot's media, where a full link drops most, so the rate no longer needs them.

Measured jitter was then put into every plan, as stated jitter is (`experiments/planned-jitter`). Each row is one simulated run of 40 s, of `virtual-machines-small` or its plant.

| Without, and with | Median salvo, ms | Median single take, ms | Salvos failed, of about 80 | Frames marked | Cores |
|---|---|---|---|---|---|
| link offset 100 ms | 59, 69 | 36, 48 | 2, 1 | 0, 0 | 1.2, 1.1 |
| link offset 40 ms | 50, 80 | 34, 56 | 1, 1 | 817, 395 | 1.3, 2.2 |
| 15 ms of jitter between sites | 87, 116 | 48, 73 | 1, 2 | 0, 0 | 0.8, 0.6 |

It lost. Every hop's worst seldom meets one packet, and the margins measure the same lateness again. So jitter is reported, and not added.

## Far sites

A clock leaned by the whole delay of every link that stated no asymmetry. In a site 43 ms from the root, a route within one node needed 88 ms, and a venue at 140 ms could not play at 240.

| Option | Outcome |
|---|---|
| lean for outputs only | Not built. The node would capture early by as much, which makes frames late elsewhere. |
| trust the first round trip for the bound too | Not built. A queue at the first start would play misaligned sound as proven. |
| **steer as if a link's own length were even, and keep the bound** | A far site needs only its delay. An uneven link that states nothing puts its outputs out by half the difference, as with any PTP clock. |

The same term lets the root move back to the middle across such links. Where only a far room had kept the time, 823 frames had been muted with no excuse, and now 6 are.

## Noisy clocks

With 15 ms of jitter between sites, 12,346 of 840,000 frames ended over a sample apart, unmarked. Sources followed the middle of their intervals at up to 4%. It began only after 15 s, once the flywheel had given way,
so short drills had missed it. Turning at 500 ppm for gaps of up to 4 ms left none, but at 40 ms of jitter it left 8,888 of 96,335. The limit now follows the interval's width, which left none there either.
A real step is still made up fast.

A step that jitter hides shortens one block's round trip. That block became the link's floor, and blunted it for the 3.5 s that it was kept. A block that lies well under the floor is now left out once.
`tolerance-steps` muted for too long on 4 of 12 seeds before, and on 3 of 40 after. Those three were not traced.

## Short outages

A link that came back stayed down until both ends had the same map. With six long links returning one by one, that took seconds. In `drills.outages-in-turn`, 1,376 of 3,600 frames were lost, and now none is.
It needs both parts of the fix: a link comes up once its far end confirms a briefing, and a long link with no way round is borne with for up to 640 ms.

## What the search found

`hidden_delay` gives a link a delay that only the runtime and the judge know of. Six seeds in ten now use it with nothing stated, and two with a `latency`.

| Of about 11,000 fresh seeds | Cause | Now |
|---|---|---|
| 6 never played | With a replica 84 to 100 ms away, elections timed out before their votes came back. | The log is timed by the measured round trip. |
| 2 muted a few frames | Not traced. | Kept as known issues. |

None gave a wrong answer. One known issue passed without further work: `both` never came back on a path that had grown during a queue.

The theme `clocks` keeps injected links, since two clocks prove nothing across an unstated one. A trial hid up to 30 ms in its room's links alone. That added 20 failures in 600 seeds, all of them mutes
or late protection, so one is kept as a known issue and the theme was left as it was.

On a tenth of Larkspur, simulated for 30 s with one seed, where links grow after the start:

| 38 big salvos | 0.6.0 | Measured |
|---|---|---|
| calm: failed; median | 0; 35 ms | 0; 35 ms |
| one room 30 ms further | 38; none landed | 3; 114 ms |
| all venues 100 ms further | 3 of 37; 498 ms | 2; 238 ms |

In the last, 41 frames were also lost 0.3 to 0.4 s after the links grew, before any figure had moved. 0.6.0 lost none in that run, but [does so as often](bugs/rejoin-as-a-link-grows.md).

## What is left

Bounds count from the root, so two sources side by side cannot be proved in step while it is across a link of unstated delay. That needs a bound from a router that they share.
Slots' phases, the clocks' own timeouts, and the pauses while a change moves flows, still follow the file.

## Overbooked links

Flows that leave a dead router take their new paths whether or not those have room. [Refusing such takes beforehand, and shedding in the routers](bugs/detour-is-overloaded.md), both cost routes that play.
So capacity is promised only against failures that have happened, and each replica raises an alarm. The accounts also hold room for takes that have yet to cut, so they only say
where to look, and the alarm counts what nodes report playing, in two surveys 0.5 s apart.

## Links between hosts

A file that injects faults between hosts, or leaves their capacity to the default, is refused only as a new one. The parser lists its objections and goes on, since every stored edition is parsed again
at each start. A link between loopback addresses keeps the default, being no network.
