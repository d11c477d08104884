# Tracing what the independent check found

**Problem.** [The independent check](independent-check.md) failed one run in 10 to 50 on busy machines, and four findings were untraced. Their records were gone, and only the reports were left.
This reader was a model that had written none of the product, but it did read the source to find causes.

## How

Waiting for a failure of one run in fifty was too slow: a run needs about 2.5 cores for 90 s. Three things worked better.

- **Guess the sequence from the report, and provoke it.** An operator now acts on cue, and `--only` repeats that fault.
- **Spoil a good record.** `--doctor` hides frames from it, as a starved reader would. Whatever then breaks is the check's own mistake. It takes seconds, and needs no plant.
- **`--story`** lists one destination's requests, frames, as-run lines and statuses in order. Each product fault below was plain from one page of it.

Six plants at once on eight cores did not work. They have real-time priority, so they starved the check and everything else, and a run took five minutes. Three at once did.

## The four findings

| Finding | Whose fault | Sequence | How sure |
|---|---|---|---|
| a lock did not withdraw a take | the product's | A node died, a take was accepted, and a lock made it `closing`. The node was back within the second that the leader waits, and started on the take 0.9 s after its frame. [Mended](stopping-whole.md). | Provoked twice (seeds 3809 and 4909), with the same report. |
| `both` on a lossy plane | the product's | A node with no history of a plane said `both` until it had seen loss, and the check spared a route's first 0.5 s for that. An added node that then stalled or died left that report standing. A plane now counts only on evidence, and nothing is spared. | The first half was counted in that run, 7 times. The stall is inferred. |
| a take of one level did not play | the check's | That run's reader left 13,418 gaps. The take cut in one, and a later take that was cancelled too late was on air when reading resumed. | Hiding frames from a good record gave the same report, of the same kind of operator. |
| a take that cut was logged `replaced` | the check's | By its number, that salvo was first sent about 20 s before its frame, so it was a resend after a refusal. The check gives out sources in turn to tell takes apart, and a resend breaks that. Of two takes of one source on one frame, it credited the first. | The resend is inferred. An operator now sends such pairs on purpose, and the old rule gave the same report on each of three records. |

A product fault with nearly the last one's look was found too: see the first below. There the line that says `replaced` is the put-back's.

## New faults in the product

| Seen in | Fault |
|---|---|
| seed 2808, on one CPU | A rescheduled take also put right a level that a later take owned and a cancelled one had spoiled. The as-run log had no line for that cut. |
| seed 4903, with every process overloaded | An output that lost most of its frames read `live`. Skipped and late frames made one long run, which counted as an outage and so not as `degraded`, and its last frame was late but not marked. |
| the tests, once | A router that restarted during a change of plant said that its edition was damaged, and ended. It had taken the size of one file and then opened the next. |
| seed 5818, on one CPU, while a replica was replaced | IS-04 listed a node 12.7 s after its death, though status on the same replica had said `stale` for 8 s. Dropping it needs one leader to hear 4 s of silence and commit that, and the quorum kept coming and going. |
| seed 8805, a drawn plant | A forced take was accepted while its source's node was paused, as having no path. Its link offset was 8 ms and the path takes 71, so it stayed marked for good. With the node up it would have been refused. |
| seeds 4809 and 4912 | When both routers of one venue stepped, two-clock routes within the other venue were muted for up to 0.9 s. With word confirmed through every router, it was about three frames (8901). |

The first four were mended the same day. The last two were open when this was written.

## New mistakes in the check

- At the end it took a 504 for a verdict on an edit, and stopped with an error on one for the as-run log. It now asks again.
- It took the web server's 503, for a query that had waited 1 s, for the registry's shedding.
- Narrowing the excuse for unread frames exposed another: an added destination's first route was taken from the first frame read. Two runs failed on that within minutes, and so did the hidden frames.
- A take missed its frame on a slow disk, its node was killed 50 ms later, and it played when the node started again (5920). The record said just that. The check wanted it on the frame named.
- Giving a drawn plant's destinations every level put one first route out of reach, so it never went `live` (7900). `fabric check` says so, and such a link offset is now lengthened.
- A rescheduled take seemed torn (7805). A later take had had one of its levels, but asked for the source that was playing, so the ring showed no cut.
- On a starved host, telling the processes of a step took 4 s, and the record had it over before it happened (8806). So one clock's essences were compared at the frame's end while it turned back.
- A node turned its clock after both its routers had stepped with another node (8805). Its essences were together at the frame's start, and are now compared there, as for the clock that stepped.
- The new dry run by timecode asked for a source that a drawn plant could not reach (4905).

## The 8 s mutes

We saw none. `P3 unmutes` now holds each mute to the manual's 2 s. It fails on the old records of seeds 805 and 806. In the runs below it met about 30,000 mutes, and none lasted longer.

## What was not covered

A registry that refused every take would have passed, since a statement with no cases fails nothing. `P2 cause` and `P2 accepts` now hold each refusal to its reason.
Also new are the timecode by the wall clock, the warning of a take that removes the picture, the sources of a waiting take, and a lock or cancel that stops only part of an all-or-nothing salvo.

## The runs

Each seed ran once, three at a time on each of two 8-core virtual machines, so timing was not judged. About a quarter ran the opening, as CI does. The rest drew their faults,
mostly of one kind, and some ran on one CPU or on a drawn plant. The check was mended as they went, and each is counted as it ended at the time.

| Build | Runs | Failed | The product's | The check's |
|---|---|---|---|---|
| 47a01bc2 | 42 | 4 | 2808, 3809 | 3901, 3902 |
| 334417c7 | 26 | 3 | 4903, 4909 | 4905 |
| 11de13cf | 42 | 2 | 5818 | 5920 |
| 0cb29d0a | 17 | 0 | | |
| 27da556b | 14 | 2 | | 7805, 7900 |
| a draft of 36dac6cb | 22 | 2 | 8805 | 8805, 8806 |
| 7c980793 | 6 | 0 | | |
| 26df811d | 18 | 2 | not traced | |

The first runs, six at a time, are left out: none of them passed. Of the seven that were read, six stopped with an error and one failed by the check's mistakes.

**Not traced: 10804 and 10904,** the two runs of the last build that were confined to one CPU. Every destination played, but on one plane, for 90 s after the load had ended.
That build sheds by the host's load, so one shared CPU may rightly leave no room. Earlier builds got both planes back there. The statement was left as it is.

## The release's last builds

Another model, which had written none of the product, ran the check on 0.5.0 with fresh seeds: two runs at a time on each of four 8-core virtual machines, so timing was not judged.
The runs took turns at the opening, drawn faults, `--drawn`, `--only overload`, `--only replace`, `--only interrupt`, and `--cpus` with one CPU or two. Each seed ran once.

| Build | Runs | Failed | Seeds that failed |
|---|---|---|---|
| eb1d9f98 | 61 | 11 | a replica aborted: 21008, 21101, 21105, 21203, 21204, 21304, 21309. `(unknown)`: 21205, 21208. One plane: 21013. Turning clocks: 21020. |
| a draft of 0f8b875b, half of the runs replacing replicas | 18 | 1 | a lock: 22302 |
| 0baf83df | 12 | 0 | |
| 0baf83df, on a busy 32-core machine | 6 | 0 | |

Four more runs of eb1d9f98 never started, because `fabric-lab` had not been copied beside `fabric`. Runs that had not ended at the last reading are not counted.

| Finding | Sequence | State |
|---|---|---|
| A replica aborted, in 4 of 6 runs of `--only replace` and in 3 others | An edition removed the leader. A follower that still took it for the leader worked out a take's time from it, found no way to any replica, and read the first of no pushes. With that replica gone, three runs lost the quorum and stopped with an error, and 21203 also kept a removed voter. The cause was found by reading. | Mended in 0f8b875b. No replica has aborted since, in 12 runs of `--only replace` or any other. |
| The as-run log had `(unknown)` for a source that had just played | A node restarted, and cut within a link offset and a frame of its first routes. Since 7c55da05 it names no source there if a withdrawn take may have fired. Its media had come a frame sooner, so it could have known. One local run of the opening failed so too. | The manual gives that window and [the check allows it](changed-tests.md#the-twelfth-reading). All three records then pass. The node is unchanged. |
| A lock left a take `accepted` | A node died, a take was accepted, and a lock met it. An override then replaced the take, and the node was back within the second that the leader waits. The take never aired and the as-run log says `unconfirmed`, but the manual says that it is cancelled. By reading, `close_takes` lets a take stand when its node says that it is over, even if that node cannot know. | **Open.** Seen once, in the opening. |
| On one CPU the plant stayed on one plane, in 1 of 11 such runs | With no takes it used 62% to 65% or more of that CPU, and went between `full` and `overloaded` about every 2 s for the minute that the check waits. It showed `single`, which was true. The other ten got both planes back, as did every run on two CPUs that reached its end. | **Open.** Those are the manual's marks, but a third of the CPU was often unused. |
| One clock's audio ended a frame up to 0.7 ms from where its picture's start puts it | Both routers and the nodes of one site stepped on a drawn plant, and for 1.7 s clocks in six other sites turned as well, presumably because the root was there. At each frame's start the essences were together to the nanosecond, and no two-clock route was misaligned. The check compares at the frame's start only in the site that stepped. | The statement was left as it is, so that seed still fails. That one site's step turns every other site's clocks is **open**. |

The abort is the lesson. The opening replaces no replica, so `scripts/test` could not meet it here, and the call came with d837585b, after the last time that the drawn faults were run.

### Upgrades and the AMWA suites

| Check | eb1d9f98 | 0baf83df |
|---|---|---|
| a folder and a backup of 8404864 open whole | 24 of 24 statements | 24 of 24 |
| the same of 0.4.0 | 24 of 24 | 24 of 24 |
| IS-04-01, IS-04-02, IS-05-01 and IS-05-02 | 57, 74, 62 and 56 passed, and none failed | the same |

Both upgrades also passed on a build of a few minutes earlier. The suites ran [as on 0.4.0](nmos-registry.md#again-on-040). The upgrade check stores no lock that meets an all-or-nothing salvo
near its frame, which 0.4.0 applied by another rule.
