# The independent check

**Problem.** The judge was written beside the product, and uses its plant loader and path function. A misreading of a promise that both
share would pass every drill. `tests/independent/` was written from the promises and the manual, without reading `src/`, `lab/` or the C++ tests.

## Choices

- **Record first, judge afterwards.** The checker sees only a saved record, so a failure can be studied without repeating it, and forged
  records can show that each statement can fail. All 78 forgeries are caught.
- **Each destination is given the sources in turn.** An output then shows which request it came from, so no search over orders is needed.
- **Frames are stored as runs of like frames**, and decoded bytes are cached, since many destinations output the same ones. That lets one
  Python process read 5,400 frames a second.
- **Timing is reported apart.** The host was shared, with load averages of 60 to 325 on 32 cores. Three plants run side by side lost frames at the same instant.

## Results

Eleven runs of 120 to 150 s (seeds 2 to 9 and 11 to 13), on a shared machine. Seed 6 was set to strike only replicas, seed 9 only routers,
and seed 11 ran under ASan and UBSan, which reported nothing.

| Statement | Cases | Against |
|---|---|---|
| an accepted route plays, or is replaced | 192,048 | 0 |
| a cut is whole | 186,479 | 0 |
| a two-clock frame is aligned | 2,933,601 | 0 |
| `live` is true | 1,943,702 | 0 |
| a route to a cut-off node is not accepted | 8,491 | 0 |
| a rejected take never fires | 58,909 | 0 |

Timing was not always kept: frames were marked or skipped with no fault, and a few salvos split. The cases looked into coincided with stalls of
the host, but not all were looked into, and no run was on a quiet machine.

## Found

- **A look-up can name a frame on which nothing cut.** A take that misses, and is replaced by a later one before it fires, stays `accepted`
  with the frame that it missed and no flag: 10 to 130 routes a run. Nothing wrong plays, but a client could not tell from the look-up,
  which now says `replaced`.
- **One router kill muted 25 two-clock frames** (`clock_unconfirmed`, 0.3 s after the kill, 80 ms link offset), against P6. It did not
  recur in 26 router kills and pauses on a later build, and the host stalled in that run. The cause is unknown.
- The manual did not say what the true time of a fault's `start_ns` is.

## Changes to a running plant

Three engineers each add a source and a destination, at times with new nodes or a second router on one plane, use them and remove them: about
two editions a second, under the same faults. They also try to remove what is locked, routed or being taken at that moment, and nodes that
are dead or paused. A change excuses nothing on the other routes, so every earlier statement also tests that survivors keep their takes.

What an event stream adds up to at each tick is recorded as one more status read. That needed no statements of its own.

- **A take that had cut was looked up as `cancelled`**, if its destination was removed by force within about 0.2 s of the cut, though status
  had shown it `live`. It came in about half of all runs (seed 102). Such a take now stays `accepted`.
- **A tick's rows were newer than its time**, by over 0.5 s with control delayed (seeds 110 and 111). The time is when the read began, and the read
  waits for a quorum. The manual was wrong.
- **A replica whose oscillator steps back** accepted 3 past frames and showed 78 old levels as `wanted`, in 14 jumps of replicas (seed 127, with the
  faults changed to those alone). Outputs were right. Such a replica now stands aside until it has measured the time again.
- **One frame of one source node was muted** on 43 two-clock routes (`clock_bound`, seed 211 with `--no-opening`), 40 ms after a change that removed a
  router at the other venue. The host's load average was about 100. It came once in 13 runs with `--strict`, and the cause is unknown.
- 55 jumps of 3 ms to 4 s in nodes and routers (seeds 120 to 123, likewise) broke nothing.
- A folder and a backup written by 0.1.0 opened whole, upgraded all at once or one process at a time.

## Repeated on 02b7692

Seeds 301 to 308 ran once each, for 42 s with `--strict`, the even ones with `--no-opening`, at load averages of 10 to 19. Nothing that must always
hold was broken, and both upgrades from 8bca3a3 held. **Seed 305 missed `P6 hitless`** by 2,045 frames, all of one node. It had restarted 0.63 s
before all three replicas were paused for 4.5 s, and needs about 0.65 s to get its routes, so it played marked black until they resumed. P5 allows
that, but `until_routed` looks only 0.1 s past a restart. **An extra run, seed 309 with the faults changed to replicas' jumps alone, broke
`P1 wanted`** in 65 of 366,639 cases. The five that were printed are ticks of an event stream whose `time` is 135 ms after their own arrival. The first two jumps
were 200 ms forward, so the likely cause is a replica that dates its ticks by a clock that is ahead, against the manual. The other 60 were not
examined. Neither the check nor the product was changed.

## What 0.3.0 promises

Thirteen statements were added, all but one before any source was read: five on cancels, three on overload, three on drains, one on the history and one on dates.
No fault excuses a take that was said to be stopped. The old load never met these cases, so two operators now cancel 0 to 150 ms before the
frame, a surge of 300 requests meets disks that take 150 ms, and drains race takes and each other.

Seeds 309, 403 to 459, 462 to 469, 502 and 503 ran once each, for 30 to 90 s, on builds from 7cd14d0 to d38aab3 and at load averages of 25 to 90.
Of those 68 runs, 62 gave a verdict.

| Statement | Cases | Against |
|---|---|---|
| a take said to be stopped never cuts | 327,977 | 0 |
| `fired` is true | 731 | 0 |
| a 503 for overload comes only with 64 waiting, and spares cancels and look-ups | 10,533 | 0 |
| a tick or salvo is not dated ahead | 188,446 | 0 |
| a confirmed read shows what is wanted | 26,528,292 | 0 |
| `live` is true | 7,504,472 | 0 |
| a two-clock frame is aligned | 9,659,885 | 0 |
| a drained node is not needed | 555 | **2** |

- **A source's node could be drained while a destination that was routed to it was cut off or dead** (seeds 405 and 421). A route with no path
  just then counted as losing nothing, so once it healed, a live output came from a node that was said to be safe to stop. dc86093 fixed it.
- **A replica that was behind denied an added process** with 404, even to the resend of a drain that was on record as accepted (seed 445, and by its
  error 451). It refused a saved salvo's new destination in the same way. The check stopped at that, with no verdict. Since 896e9f0 the answer is 503.
- Seed 309 with replicas' jumps alone (`--no-opening --only clock_jump:registry`) now holds, as does seed 416.
- Three runs failed by the check's own mistakes (409, 423 and 454, below). Their records hold once those are mended.
- Seed 426 did not start, as a port was taken. Nor did 464 to 466: three plants were put on one CPU, to see what starvation does. One plant on
  one CPU (462 and 463) lost 812 frames and split four salvos, but gave no wrong answer.
- Otherwise 277 of 19.9 million frames were late, in 15 runs, and none was marked or skipped without cause. Seeds 502 and 503 had the machine to
  themselves, and held with `--strict`.
- `P5 held_fire` missed one take in each of 421 and 469. Each shared its frame with a take whose source had stopped, and the manual says that those fire
  together or not at all. In 406, 46 cancels were held up by slow disks and their takes fired, which every answer admitted. `P2 cancel` now leaves slow disks out.

## Repeated on 57a61d3

Seeds 600 to 609 ran once each for 60 s, five at a time at load averages of 42 to 58. Six had `--no-opening`, and one of those (604) only replicas' jumps.
Seeds 610 and 611 ran for 40 s with `--strict`, with the machine to themselves. **All twelve held every statement, timing included.** All 78 forgeries of
seed 600 were caught, and both upgrades from 0.2.0 held their 24 statements.

## Repeated on 5e57ce6 and 0528c6f

| Build | Seeds, each run once | Result |
|---|---|---|
| 5e57ce6 | 616 to 621 for 50 s, all at once; 622 and 623 for 40 s with `--strict`, alone | 617 failed by the check's mistake, below, and holds once that is mended. Two missed on timing. The rest held. |
| 0528c6f | 624 to 629 for 60 s, all at once; 630 for 30 s with `--strict`, alone | All held every statement, timing included. |

Both upgrades from 0.2.0 held on each build. In 619 an added node restarted 0.2 s before all three replicas were killed, and played black for 7 frames
more than the check excuses, as in seed 305. **In 617 three frames were marked within 0.15 s of a core router's kill, against `P6 hitless`.** The one
looked into was of an added destination that had played for only 0.25 s, and the ring reader had just fallen behind. The cause [was found later](far-backfill.md#the-three-frames-after-a-routers-kill).

## Repeated on cc1a04e

| Build | Seeds, each run once | Result |
|---|---|---|
| cc1a04e | 701 to 704 for 60 s, all at once, the even ones with `--no-opening` | Nothing was broken, and nothing missed on timing. 701 and 703 held all 65 statements. 702 met no case of six, and 704 none of two. |

Both upgrades from 0.2.0 held their 24 statements. The machine was busy with CI, at load averages of 14 to 30, so no run had `--strict`.
The ring reader fell behind, leaving 2,288 to 3,108 gaps a run, and the frames in them were not seen.

## Wrong guesses

- A lock seemed to vouch for a take that fired (seed 617). It had met two destinations of one salvo that required all its routes. One of its routes said
  `fired` for the salvo, and the check held the other to the whole salvo too. Each route is still held to its own take.
- A cancelled route seemed to stay `unconfirmed` for no reason (seed 409). Its node had restarted 0.1 s before the take was sent, and had no timelines yet.
- A take seemed torn (seed 423). It had missed, and asked for a source that already played, and the check took a gap in the output for its cut.
- An accepted take seemed lost (seed 454). A cancelled one had won its frame and fired, and the put-back then played it.
- A source whose clock had gone back 3 ms seemed misaligned by 444 us for a second. The check had reckoned back from the audio's last block at the
  nominal rate, while the clock ran 1% fast to catch up. For 3 s after a jump, one clock's essences are now compared at the frame's start.
  That is also asked of the frame in which a step falls, which used to be excused.
- An added node's 3.6 s of black seemed unexcused (seed 208). It had restarted while two replicas were dead, which the manual allows.
- A take on an added destination seemed lost. It cut 50 ms before the removal was sent, and the check had dropped those frames.
- Two takes seemed to cut twice. Both were put-backs of one level after a cut-off node had fired a cancelled breakaway, and the checker
  counted the levels that had not changed. It now looks only at those that did.
- A paused replica seemed to crash with no log line. The shell job that had started the run ended at that moment, and a stopped `sleep` gets
  SIGHUP in the same way. The plant now runs in a session of its own.
- A salvo seemed split because its routes fell in two house frames. They were 30 ms apart, with different link offsets, which one instant
  explains. The check now asks that all lie within one frame period.

## The promises as widened

**Problem.** P1, P2, P4 and P6 gained claims, and the manual more. The check covered none of these, and took a rightly shown `failed` for a plant that had
not recovered. Seventeen statements were added from the promises and the manual, and all were written and run before the judge's source was opened. The product's source was not read.
Two repairs of the check's own mistakes (the last two under *wrong guesses*) came after. All 105 forgeries are caught.

| Claim | What provokes it | Statements |
|---|---|---|
| a cancel or lock withdraws a take at a cut-off node | two takes 60 ms into each cut; a cancel and a lock 1.2 s in, past their frame | `cancel no_frame`, `cancel cut_off`, `lock withdraws` |
| undo airs only what played | two takes on one frame, and then an undo of either | `undo played`; the undo is also checked as a salvo |
| the as-run log is true | all the traffic | `as-run true`, `as-run whole`: every line against the ring, and every cut against the log |
| `failed` lasts until a take or an acknowledgement | takes scheduled onto sources that are about to fall silent | `P4 failed`, `P4 cleared` |
| `degraded`; a lossy plane protects nothing | 15% loss on all of a node's links; 40% from one core router | `P4 degraded`, `P6 lossy` |
| IS-04 drops a dead node | the node that is dead for 13 s | `P4 is04`, `P4 is04_back` |
| blips and joint steps | 30 to 700 us, in a source with one router, both, or its venue | `P3 stepped` |
| no request ends a process; a registry that went back refuses | after the run, since they would spoil it | `hostile refused`, `hostile survived`, `old refuses`, `old recovers` |

Random traffic seldom meets these, so operators act on a cue from the faults. Loss was first put on one room's link, where an added spare router bypassed it
in both runs and left no case. Every route passes a core router.

Eleven runs gave a verdict (seeds 1 and 801 to 810, 30 to 45 s, two or three at a time, at load averages of 30 to 52), on builds from c661749 to d64f7ce.
The upgrade from 8404864 held its 24 statements. `sample.json.gz` is seed 803 cut down by `doctor.narrowed`, with one status read in seven.

### Found, and open when this was written

- **Misaligned and unmarked (P3), seed 807.** A source node and one of its routers stepped 700 us. After 0.3 s of mute, one frame on each of 57 two-clock routes
  played 700 us out. All were due within 10 ms of each other, whatever their link offset, which suggests that a testimony lapsed; that was not shown.
  It came in one of the eight joint steps of the mixed runs. Fifteen more (seed 809) and fifteen blips (810) leaked nothing.
- **The as-run log says `replaced` of a level that aired** (seeds 1, 801 and 802). The take had cut within 0.2 s of its node's kill. The node restarted on
  some of its levels, and the others were put down as never played, not as `unconfirmed`. It did not recur in the three openings run since cfacc32, but it needs luck, and no fix was seen.
- **Mutes outlast the manual's 2 s.** One 60 us step muted about 55 routes for 7 s (806), and a venue's step for over 6 s (805). Those count only as timing here.
- **`protection` is `both` for one report after a cut, on a plane that has been losing 40% for 2 s** (802, 803, 807). Loss is counted for each flow, as the manual says, so a new flow starts
  with a clean record. P6 asks for more. The statement spares a route's first 0.5 s, and the report counts such reads.

Seed 801 also had a `from` that named the source from before a restart, and not the one just output. cfacc32 makes that `(unknown)`.

### Wrong guesses

- A cancel's 200 seemed to leave routes standing (804). They were `replaced`, and never play.
- An added destination seemed `live` while it lost frames (803). One of its two runs was the black before its first frame.
- Seed 802 met no case at a cut-off node. Telling a paused added process of the fault had held up the record of its start. The check now waits 0.1 s for those.
- One clock's essences seemed 100 us apart at the frame's end (807). The clock was turning back after its step, as after a jump, and is now compared in the same way.
- `resumed` seemed to have no restart behind it (808). The node had been cut off before it got its routes. The ring's own mark now says how long a start lasts.

## Replaced replicas, overload and drawn plants

**Problem.** Replicas can now be replaced on air, overload is shed, and any plant is admitted. The check knew one plant with three fixed replicas and
processes that ran or did not. Another reader, who had written none of the product and did not open `src/`, listed what was claimed and not covered.

| Claim | Now |
|---|---|
| a replica is replaced, dead or alive, while takes go on | `replace`, with another replica paused meanwhile. The newcomer takes the leaver's name in the record, so every old statement binds it. `edit voters` is new. |
| overload costs time, never a right answer, and a slow process harms only its own routes | `overload` stops one process, a site or all of them for most of each few tens of ms. `--cpus` confines the plant. |
| the promises hold on drawn plants | `--drawn`. Media is changed to the one format that the reader decodes, so mixed rates are not covered, nor is `protection`. Seed 928 is refused once so changed. |
| three replicas to five; power cuts during a change; the order of shedding; standby; the reasons for a miss; certificates and tokens on air; big pictures; two-leg inputs; separate machines | Not covered. The manual lists most of these. |
| a rolling upgrade from 8404864 | No longer promised, so `--rolling` is gone. |

### Why CI had been red

| Commit | Statement | Whose fault |
|---|---|---|
| 1b1d2c3, 600ec11, c72c766, a9a865b | `P4 recovers`, `P4 history` | The check's, before it knew of `failed`, `resumed` and `unconfirmed` (above). Judged from the logs. |
| d64f7ce | `P4 degraded` | The check's. A restart's outage of 1.1 s ended in four black frames, which it took for a short run. The promise is about losing frames again and again, and the manual exempts a run of over 500 ms. |
| 811772e | `P3 two_clocks` | The check's. Both clocks stepped 30 us together in mid-frame, and it compared the audio's end with the picture's start. |
| 1226e07 | `edit plays` and three more | The check's. Its reader was starved for up to 6 s at a time, and it accused the plant of what it had not seen. |
| ddeaaf3 | `cancel stops` | The check's. A lock cancelled a whole salvo, some of whose takes were already `replaced`. None played. |

The last four records hold once the check is mended, and all 107 forgeries are caught. [The changes](changed-tests.md#made-by-this-reader-with-no-second-reading) have had no second reading.

### Two rounds

Each seed ran once, for 30 to 50 s, on two 8-core virtual machines with two or three plants on each. So timing was not judged.

| Build | Runs | Must always hold |
|---|---|---|
| f902957 | 901 to 903 with the opening; 911 to 918 without, 913 on one CPU; drawn 921, 922, 924, 927. 26 replicas were replaced. | Held, but for 903's `P4 degraded`, a restart's last black as at d64f7ce. A first run of 921 gave no verdict: the reader met a source with no picture. |
| 47cad27 | 931 to 936, as CI runs it, four with the plant and the check on two CPUs | Held. |
| ddeaaf3, frozen for the release | 941 to 950, 947 on one CPU; drawn 923, 925, 926, 929, 930, 932. 37 replicas were replaced. | **943 broke `cancel stops`.** The other 15 held. |

A folder and a backup written by 8404864 held their 24 statements on f902957 and on ddeaaf3.

### Found, and open when this was written

- **A lock said that it had cancelled the whole of a salvo, and two of its five routes cut and stood** (943). The salvo required all its routes. The lock was sent 240 ms
  before the frame, 0.7 s after an overload, and its answer had no `unconfirmed` or `fired`. The look-up and the history were true.
- **A mute after a clock's step mostly lasts under 2 s or about 8 s.** Ten were measured at 7.8 to 8.8 s, after single steps of microseconds, blips, joint steps and a jump of 3 ms, which
  suggests a timer. Every round had them. Seed 903 also had a mute of 1.1 s with no clock fault near it.
- Two salvos split by two frames when a dead replica was replaced (942), and one when a replica was overloaded (912).
- Drawn plants lost up to 0.4% of the frames that no fault excused. Seed 924, starved on three CPUs, lost 7% and gave no wrong answer.

### Wrong guesses

- A cut of control alone seemed to mute a node's two-clock routes, since 903's mute matched one to 0.2 s. Sixteen more such cuts (917) muted nothing for longer than a frame.
- The long mutes seemed to need a second fault. Laid side by side, they had one length whatever followed.

## The same check on fifty machines

CI's run of the check (seed 1, 30 s) was started once on each of 52 virtual machines of 4 to 8 cores, to see how often it fails. They were noisy ones.

| Commit | Runs with a verdict | Failed | What broke |
|---|---|---|---|
| ddeaaf3 | 50 | 4 | a lock's claim to have cancelled a whole salvo, twice (once the check's own mistake); `live` at an added destination; a resend that got 504 counted as another verdict |
| 0a6f58e5 | 50 | 5 | `live` at an added destination, twice; `P4 history`, `P1 applied` and `lock withdraws`, once each |
| the same, with the reader mended | 52 | 1 | `both` on a lossy plane, at an added destination |

Second runs on the same machines mostly failed to start, because the check's ports are ephemeral ones there. Between the first two rows, a lock's reply stopped claiming a whole salvo once any route of it had cut.
A slip on a removed link also stopped holding the clock's other slips open for 8 s, which is our guess at the long mutes; we did not confirm it.

In the one `live` case that we opened, the reader had found the added ring late and begun at its newest frame, without noting that it had skipped any. It now reads such a ring from its start.
The other four findings [were traced later](independent-findings.md).
