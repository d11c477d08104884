# Trials, narrower excuses, and the independent check's rare failure

**Problem.** The independent check passed on 0.5.0, in which testers then found 147 bugs. It drew none of their kinds. It also failed about one run in 50.

## Trials

Adding every kind to the long run was rejected. A recovery spoils it for the other operators, a full link needs another plant, and each kind would meet
its moment only by luck. So each has [a short trial](../docs/building.md#the-independent-check) on a small plant, whose record the same checker reads.
Stalled disks, a late plane, a lagging replica and absent sources beside loss are also drawn in the long run, after its opening. Both now judge the
as-run log as it is read during the run.

Every trial fails on 0.5.0 (f81a84a), with seed 1:

| Trial | What broke |
|---|---|
| `SlowCommit` | `lock holds`: four takes cut 4 s into a lock |
| `LaggingReplica` | `lag knows`, `P2 cause`: all eight valid requests were rejected |
| `LongSchedule` | `as-run whole`: 57 of 204 cuts had no line; `P1 same_answer` |
| `SavedSalvos` | `undo last`; `P1 wanted` and `P4 history`, for half of a saved salvo |
| `Readings` | `as-run meanwhile`: six lines named a source that never played |
| `AbsentBesideLossy` | `repair goes_on`: about a third of the frames were lost, against none now |
| `FullLinks` | `capacity kept`: three sources on a link with room for two |
| `LatePlane` | `P6 late`: `both` in 136 of 304 readings |
| `Recovery` | `recover keeps`, `recover takes` |
| `Restore` | `restore preview`: it listed removed destinations |
| `MissedApply` | `missed joins`; `P2 intact`: 1,439 frames held another source |
| `ThirdParty` | `device told`, `device checked`, `device undone` |

The long run's new episodes did not fail on 0.5.0, in five runs of 20 s. Only the trials show these kinds reliably.

**Wrong guesses.** `SlowCommit` first passed on 0.5.0, because the lock was resent where the bug's finder had only looked it up. `Recovery` passed until the
replica had a folder of its own. `AbsentBesideLossy` passed while its source only lost its signal, so its node is killed.

## The seeded search

It lacked three kinds that the simulator can run. Seeds from 1,000,000,000 draw them. It has no third-party devices.

| Theme | Fails on 0.5.0, of 24 seeds |
|---|---|
| `absent-and-lossy` | 24 |
| `recovery` | 11. It also found [a new bug](bugs/catalog-takes-a-lost-revision.md) |
| `missed-apply` | **none.** That bug was in how a host picks its edition at start, which is not simulated |

After that fix, 3,300 seeds of the three passed.

## Excuses

| Excuse | Now |
|---|---|
| a node "has not taken up the last change" | It needs an earlier change, on a stalled host too. That must be recent, or faults must have hindered that node both just after it and lately. |
| a plant has filled its CPUs | Each half second is judged alone, at the manual's lowest mark of 57%, counted as the plant counts. It excuses one plane only within 5 s. |
| a refusal for the link offset, on a drawn plant | It is held to the manual's sums. All 724 of three runs were true. With every offset forged 5 ms longer, 118 were accused. |
| the first show sends its salvo until it is accepted | It waits for its sources, and sends once. Running it often found [another fault](bugs/first-show-waits-for-ever.md). |

The excuses for a late cancel, a needless put-back, an undo and a displaced take were read again, and are as narrow as the thirteenth reading found them.
Those for a put-back under weather, for the clock rig and for a saved salvo under a lock were [narrowed later](bugs/checks-knew-or-excused-too-much.md).

## The rare failure

The check ran 224 times as CI runs it, three at a time, at load averages of 20 to 200. 45 of those were on two CPUs, or without real-time priority.
Two failed. The trials and stored upgrades ran 1,228 times, about half of them on two CPUs, and two failed. All four were traced.

| Seen in | Whose fault | Cause |
|---|---|---|
| the long run | the product's | [A replica crashed](bugs/overtaken-change-crashes-replica.md) while it judged a change that others had overtaken. 0.5.0 has the same code. |
| the long run | the check's | A cancel got 504 with its route still `accepted`, when a node and a replica had both just died. [That is now meant](bugs/cut-heard-by-dead-replica-is-put-back.md). |
| `FullLinks` | the check's | Its last reads waited for scheduled salvos, but not for an immediate one. |
| `SlowCommit` | the check's | It read the history 80 ms after a cut. By reading, a node reports the output first, and the take in its next report. |

A fifth came from the late plane. A router that is added during a fault is never told of it, and so gives its room a sound path. `P6 lossy` had the same hole.
The last three could fail the long run too, though none was seen to. The records of the earlier failures are gone, so we cannot say which of these they were.
