# A full host

## Problem

On 16 CPUs Larkspur lost up to a tenth of its frames and half of its takes, and on 12 it never went live. [Shedding a plane](weather.md) had been built, and did not hold:
the plant shed, tried the plane again, and fell over again.

Figures are from Zen 5 virtual machines. *Full* is Larkspur on some of 32 CPUs. *Half* has half its media and processes, on an 8-CPU machine. Most are single runs of 8 to 20 s.
The same build took 3.3 cores and then 4.5 in two runs a minute apart, and the media path got a fifth cheaper meanwhile. So compare only within a table, and trust only large differences.

## Why an unpinned plant seemed to cost half as much again

We thought that it was cold caches, and planned to pin crowded hosts too. To get round the noise, one full run changed its affinities every 2 s, with shedding off.

| Routers and nodes | Cores | Threads waiting for a CPU, on average |
|---|---|---|
| free on 32 CPUs | 11.2 | 1.0 |
| pinned to 26 | 9.6 | 6.4 |
| free on 16 | 11.3 | 5.4 |
| in groups of four CPUs, on 16 | 10.6 | 10.4 |
| pinned to 16; with neighbours together | 10.6; 11.0 | 17; 26 |
| pinned to 12, and overloaded | 11.8 | 80 |
| free on 32, just after that | 13.6 | 1.5 |

So moving costs 7% to 16%, and on a crowded host it saves two thirds of the waiting. The rest was **lateness feeding itself**: in the last row the output nodes still took 5.2 cores, where they
had taken 2.8. A pinned plant now lets go while it uses over 58% of its host.

## Takes that left the registry late

With media clean on 16 CPUs, 1% to 2% of takes still missed, and each entry had left its replica 10 to 50 ms late. The replicas' threads had hardly waited at all. The kernel's had.
It ends a write in an ordinary thread (`kblockd`) on the CPU that began it, and media in real time kept that thread waiting.

| Full, 16 CPUs, 9 s | Writes over 3 ms | Longest | Takes failed, of 683 |
|---|---|---|---|
| one CPU free of media | 235 | 65 ms | 8 |
| **and the disk's thread on it** | 3 | 6 ms | 1 |

Half, in turn, had 220 to 482 such writes in each of four runs without it, and 11 and 5 with it. Ranking routers above output nodes was tried in two of those, and only made frames late.

A replica that took over 8% of the host had also dropped below media, where it once waited 618 ms and lost its quorum. Only its web server does now.

## Knowing that there is room

A process had only its own lateness to go by. That is a late sign: at 80% of the CPUs nothing is late, and at 90% everything is.

| Sign of a full host | Verdict |
|---|---|
| lateness alone, and try the plane again | what we had |
| the kernel's idle time | No. A batch job fills it and harms nothing in real time, and would have cost the plant its protection. |
| **the plant's own CPU time, added up on a shared board** | Kept. It acts only once some turn has been late too. |

Planes now come back until that share reaches a mark, and stay there. On 12 CPUs the first run of it had no failed take of 814, and no lost frame. The mark began at 75%, and later runs showed that to be luck:
a cold salvo adds a tenth to the load for as long as its sources are watched.

| Half, 16 s | Mark | Clean | Takes failed, of 659 |
|---|---|---|---|
| 6 CPUs | 72% | 96.4%; 98.3% | 86; 51 |
| | 64% | 99.69%; 99.98% | 12; 6 |
| 7 CPUs | 72% | 100% | 1 |
| | 64% | 100% | 1 |

It is 66%. One plane carries 40% fewer bytes than two, but saves only a fifth of the cores. We also lowered it at each relapse, down to 50%. That kept a small plant on one CPU on one plane long after its faults had ended, so it now falls one step only.
On a busy host new flows are fetched on one plane first. That halves a salvo's backfill, but its gain was not measured by itself.

## The loops

One run on 12 CPUs fell over at a cold salvo and stayed down for 3 s with its plane shed. Its logs and profile gave these.

| Loop | Bound |
|---|---|
| a late process's links time out, and their flows are fetched again | 640 ms while either end is overloaded |
| strains change the link states' digest, so a link that was down stays down, and hellos come five times as often | the map has a digest of its own |
| every flow is overdue, so a node looks into each and asks for it again. Failing cost more than playing | an overloaded node asks only for real gaps |
| each try of an incomplete frame fetched its ring slot into the cache | only a frame that has come is fetched |
| waits count as stalls, so nodes write further ahead and try more often | not while the plant fills its CPUs |
| those waits widen margins for 4 s more, and takes are named late | they are forgotten 0.5 s after the last |
| flows that are late for a second all try the other plane | not on a full host |
| the last routers to recover look slow, and flows move off them | they are not avoided |
| a missed take holds both flows, and more takes come | refused while the node is swamped |

They were measured together. Half was squeezed onto 2 CPUs for 2 s, twice with each build:

| | Logged links going down | Takes failed over 1 s after the squeeze | Last lost frame |
|---|---|---|---|
| before | 102; 137 | 45; 62 | within 1 s |
| **after** | 0; 2 | 0; 0 | within 1 s |

## A node that is too slow

One node with 4,000 destinations needs about half a CPU. We stopped it at random, for up to 4 ms at a time, for 8 s of 10.

| It loses | Clean, of the whole plant's frames |
|---|---|
| a third of its time | 99.0%, most of the rest in the first second |
| half, and writes every frame however late | 26% |
| **half, and skips those that it is already late for** | 66% |

The last was with a limit of 2 ms. It is now 5 ms, so that no frame is skipped that could be on time. A later run of that had 87%.

## Without real-time priority

The kernel then moves threads less, and they wait twice as long at the same load. Half on 6 and 7 CPUs failed 25 and 2 takes of 419, with 98.97% and 99.75% clean. Counting its
load a fifth higher gave 5 and 4, with 99.96% and 99.94%. Short turns for control seemed to help (15 failed against 38, one run each). `SCHED_BATCH` and a niceness of 5 for media both did harm.

## Stalls

| A quarter of Larkspur in `stormy`, 50 s, real | Clean, in two runs | Median single take |
|---|---|---|
| write up to 20 ms ahead | 99.916%, 99.869% | 41 ms |
| up to 4 ms more than the longest stall | 99.887%, 99.929% | 46 |
| **that, and get there sooner** | 99.945%, 99.925% | 46 |

In simulation 36 ms was no better than 28. What is left is the first 3 s of the weather, and stalls that begin before a frame's media has come. Neither writing ahead nor
[a provisional ring](weather.md#riding-through-stalls) can mend the second, so 99.99% needs a longer link offset.

## The judge

It took 0.77 cores beside an overloaded Larkspur, nearly all in waiting for memory. Rings on huge pages, fewer wake-ups and two small mends brought that to about 0.45, on other runs. It reads the same bytes.

## Where it stands

Half, with its judge on the same CPUs, one run of 20 s each. Double the CPUs to compare with Larkspur.

| CPUs | Clean | Salvos failed, of 10 | Other takes failed, of 808 |
|---|---|---|---|
| 8 | 99.9997% | 0, with p99 54 ms | 1 |
| 8, with no real-time priority | 99.9997% | 0, with p99 64 ms | 2 |
| 7 | 99.91% | 2 | 10 |
| 6 | 99.78% | 1 | 7 |
| 5 | 99.88% | 1 | 54 |
| 4 | 6.2% | 10 | 761 |

A run of 60 s on 8 then failed 1 salvo of 30, with 99.979% clean. So the curve bends down to 5, and falls at 4.

The whole of Larkspur was run mostly along the way. On 16, four runs of 8 to 10 s failed 1 salvo of 4, 1 of 5, 1 of 5 and 0 of 5. The last had the disk and the loops
mended, lost no frame, and failed none of 813 takes. That is too few to show 1%. On 12, the seven runs in order had 100%, 79%, 99.66%, 99.87%, 99.78%, 60% and 70% clean.
The last two had the lower mark, and fell over at a surge of takes. Their source nodes took 40% more CPU time for the same media, so the host was probably slow, but we did not rule out the code.
**No failed salvo on 12 CPUs is missed.**

The final code ran once, while other programs used four cores of the machine. It was much worse on 16 than those earlier runs, and we do not know why. **So 1% on 16 CPUs is not shown either.**

| Larkspur's CPUs | Seconds | Cores | Clean | Salvos failed | Other takes failed |
|---|---|---|---|---|---|
| 24, pinned | 5 | 8.2 | 100% | 0 of 3 | 4 of 361 |
| 16 | 12 | 10.8 | 99.69% | 3 of 6 | 4 of 959 |
| 12 | 12 | 10.3 | 55.9% | 5 of 6 | 621 of 959 |

The run on 12 also had one `false_history`, which is not traced. On 8 Larkspur was not all live after 40 s, and 20 and 32 were not run.

With the final code, a quarter of Larkspur in `stormy` had 99.949% and 99.963% clean in two runs of 60 s, and failed 1 salvo of 60. In `slow-machine` it lost no frame and no take away from the slow nodes, in 40 s.

## Below one plane

When the host cannot carry even one plane, every frame is late, and the curve falls. We built a last resort, in which swamped nodes give up an eighth of their sources at a time,
and keep those that are shown twice or leave the plant. Half on 4 CPUs had 6.2% clean without it and 4.9% with it. We did not trace why. Most of the cost there is probably wake-ups, which
fewer flows do not save. It was dropped, since blacking out programme needs a clear gain, and somebody would have to say which.

## Forwarding in the kernel

A router that lost 78% of its media on one full CPU showed no strain. That work is softirq time, of no process, and need make no turn late.

Adding the softirq time of all the router's CPUs would hide one full CPU among idle ones, miss interrupts on other CPUs, and count ordinary sends twice.
So the kernel's program records which CPU forwards for each port, and the fullest counts: its softirq time and the plant's use, but no more than it was busy.

The first version still warned only after 8 s, since each wait of 0.3 s counted as a pause of 30 ms toward the gauge's first second. The same run now shows `overloaded` after 1.5 s.

## The rules in detail

| `strain` | Threshold |
|---|---|
| `slow` | Over 4% of its time goes in stalls of more than 8 ms, but it catches up in between. |
| `full` | It keeps up, but has woken late, and the plant uses over 66% of its CPUs. |
| `overloaded` | It nearly always wakes over 3 ms late, or sometimes does and the plant uses over 71%. |
| `saturated` | Even on one plane the plant uses over 85%. |
| `swamped` | Even on one plane frames are being lost. New flows through it are refused only if the plant uses over 60%. |

An overloaded flow keeps the quicker plane, unless that is losing packets or the other goes round a strained host. Flows return as the CPUs have room, so a host that is a little too small settles with some on both planes and the rest on one.

While the plant uses over 60% of a host, a take gets its second plane 0.2 to 0.4 s late, which halves the burst of a big salvo. It gets both at once if only the quicker passes a strained host.

Takes run at real-time priorities 3 and 4, media at 2, and the web servers of routers and nodes at 1. A replica drops to 2 while it uses over 8% of its host's CPUs, so that a flood of requests costs takes, and not frames.
Media can also hold up the kernel's writes to disk, which is why a replica's host keeps its last CPU free.
