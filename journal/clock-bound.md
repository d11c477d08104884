# The clock bound

## The problem

Audio and video from two clocks must be within 20.83 us of each other in true capture time, or be muted. Muting when they are
within it is a failure too. So a lock flag is no use: each clock needs a number that is never too small and seldom too large.

Throwaway simulations, made before this code by replaying real kernel stamps, had already ruled out the usual designs:

| Design | Result |
|---|---|
| regression | bounds summed to over a sample 36 to 95% of the time |
| chained PI servos | a 100 us step in a boundary clock put a source 39 us out while its own exchanges agreed |
| confirming by Sync alone | vouched for 3,814 of 10 million stepped frames |
| an unannounced 30 us jump | split sources by 50 us |
| minimum filter and intervals | 8.7 us for two sources with the root in the core, 17.5 with it in a room |

Figures below are from `tests/clock/network.h` (clocks alone, simulated, with modelled stamp noise) unless they say otherwise.

## What was chosen

**One best sample each way.** Every message limits the offset from one side, so the filter keeps only the best in each direction and
lets it age at the rate's uncertainty. That is constant work a message. A convex-hull fit was considered and not built: it was estimated
at 10 us a fit, which is 19 s of a 50-minute simulation. Two bounds on Larkspur sum to 7.6 us at worst, against a true 2.3 us
and a budget of 16.8. On ten Larkspurs (4 s, all 28,680 pairs) they sum to 10.5 us.

**No spanning tree.** An interval for the root's time is right by whatever path it came, and a loop only widens it. Each clock takes
the narrowest offer with a recent beat from the root, so losing a parent needs no election.

**Bridged terms.** A new root continues its own estimate of the old root's line, and stamps carry how far the two can differ.
Killing Larkspur's root mutes nothing, and the worst sum goes from 7.6 to 7.8 us. Where two terms meet after a partition, the less
disturbed wins. "Newest wins" would let one router that had been cut off drag the whole plant to its holdover time.

**The sender counts missed slews.** The starting design had stamps name the slew, and receivers add what a sender missed. But a slew is
announced 2 s ahead, so a clock that heard the root in the last 2 s has missed none, and one that has not can bound the loss itself.
That needs no bits in 12 million packets a second. The stamp is 11 bytes; noting and adding one takes 2 ns, and judging takes
1.4 ns for one clock and 9 for two (`clock_bench`, on a shared machine).

**A Follow_Up on source links, and an exchange every 2 ms.** Larkspur for 60 s with a 2 ms tick, 828,000 pairs of frames. One late
source mutes 23 pairs. Muted pairs, by the time allowed for confirmation:

| | Datagrams a second | 6 ms | 8 ms | 10 ms | 12 ms |
|---|---|---|---|---|---|
| stamps only in the next Sync | 47,300 | 714,667 | 111,709 | 161 | 46 |
| Follow_Up, exchange every 4 ms | 41,300 | 100,192 | 10,869 | 1,080 | 138 |
| **Follow_Up, every 2 ms** | 59,300 | 1,173 | 69 | 0 | 0 |

So a route with exactly the 8 ms that admission asks for loses about 1 frame in 12,000. Two milliseconds more cures it.

**Nodes as parents of last resort.** The starting design never let a leaf be a parent. Then two planes that meet only at nodes would keep two
timescales, and losing a router in the middle of one would leave the sources on different ones.

**Not built: the nearest common clock.** It would let two nodes in one venue play together behind a noisy wide-area link. It needs an
anchor's identity and a second bound in each stamp, and Larkspur has 9 us to spare without it.

## Wrong guesses, and what found them

- **Tolerance from the spread of block minima.** On a link with 50 us of uncorrected jitter that gave a tolerance narrower than the
  jitter, most exchanges disagreed, and the link was taken for a step every half second. Some plants never locked. The tolerance now comes
  from the median round trip.
- **Widening the advertised interval when two parents disagree.** With 60 us of undeclared asymmetry on a node's link, the *innocent*
  parent widened, so the node saw no conflict and proved 999 wrong pairs in 10 s. Keeping the doubt as a separate number was not enough: the innocent
  router then avoided its doubted parent, took its time from the node, and agreed with it. Doubt no longer counts in the choice of parent.
- **Comparing wrapped confirmation times with each other.** A ledger entry that was still zero, or 18 minutes old, looked like the near future
  and vouched for unconfirmed media. The test across the wrap found it. Entries are now unwrapped against the receiver's clock.
- **Choosing the confirming links only every 31 ms.** When the only link's noise rose a little, it confirmed nothing until the next choice. That muted single frames on
  nodes with one parent left.
- **Waiting 20 ms before giving a silent parent's turns to the other.** One frame was muted in 3,000 stalls. It is now one missed answer, and none was.
- **The tests' own faults.** The seeded search reported a leak after a step of 1.9 s at seed 222. The test had put the step in the oscillator before it was due, so
  frames from before a step back were given the true time of their second occurrence. It now applies the step when due, as the runtimes do, and 500 seeds of 8 faults pass.

## Real stamps

Clocks alone on real sockets, 18 of them for 20 s on a shared machine: all locked in 1.1 s, a link cost about 1.0 us of bound (0.5 of it declared asymmetry),
and 1% of exchanges were discarded. A source's confirmation trailed by 2.0 ms at the median, 4.2 at p99.9 and 9.9 at worst.

Four of the drills were run as real processes at once, on 16 cores with a load average near 90. Nothing was misaligned. Only 76 to 86% of frames were clean,
mostly from stalls of the processes and the judge, and about 2% were muted as unconfirmed: a source or both its parents stalling for longer than the slack does that.

`leader-handover-back` **failed** as real processes, at a load average of 65: nothing was misaligned, but only 90.8% of frames were clean, and the judge
reported lost frames. Most were missing or skipped at all four destinations at once, one-clock routes included, which points to stalls and not to the clocks. On idle machines [it passes](scale-0.3.md#long-runs-and-drills-on-real-processes).

The fuzz target ran 81,967 inputs in 10 minutes under ASan and UBSan with no finding. Each input is 4 s of two clocks' life, hence so few.

## The drills bite

Simulated, each with one defence taken out of `fabric-lab-sabotaged`. With the defence in, each has no misaligned frame.

| Taken out | Drill | The judge saw |
|---|---|---|
| the announced slew, and the bounds | `leader-handover` | a frame 30.3 us apart; with the bounds left in, 3 muted frames |
| confirmation | `-source-step` | 35 misaligned frames |
| discarding exchanges that disagree | `-boundary-step` | 836 muted frames, where there should be none |
| widening on a change of path | `-asymmetry` | 760 frames up to 40 us apart |
| the bounds | `-asymmetry` | 768 frames up to 40 us apart |

The whole 50 minutes of `leader-handover` simulates in 22 s of CPU on a shared machine, with all 600,000 frames clean.

It also ran once for 50 minutes on real processes, with ordinary scheduling, on a machine at load 60 to 90 where other plants ran
in real time. No frame was misaligned. **The drill failed** all the same: 98.03% of frames were clean, and stalls of 1 to 2 s that
hit every route at once broke P6. Repeated on an idle machine, it passed with every frame clean.

## The root and parents

The root is the router with the fewest hops to the furthest source node. Where links of unstated delay part routers that are as central, the first in the plant file takes it back. The leader steers it by changes of at most 1 ppm, announced 2 s ahead.
A parent is a router, unless another process is better by 4 us.
