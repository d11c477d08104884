# After the time went back, outputs accepted takes and did not switch

Found on real processes by a model that tested locks, and had written none of the code. The model that fixed it found the last three rows in the simulator.

| As the time went back | What followed |
|---|---|
| a lock met a take | It was neither withdrawn nor brought forward, and every later take was placed behind it. |
| a cue was missing | It never failed, and held up the takes behind it, and their other outputs. |
| a cue had cut, with the replicas down | It was never settled, and beat every later take. |
| a take that its node had restarted past was cancelled | The node aborted. |
| a take had cut just before a power cut | The old source aired for 1.3 s, and the take cut again. |
| a cue had just cut, and a take came at once | The take was placed before the cue, and lost to it. |
| a source was absent | Its node called it present until the old time was reached. |
| the jump was under about 12 s | Takes waited it out. |

**Cause.** Only open takes that had named no frame were rescued, and only while they were over 10 s ahead. The node judged a withdrawn take by the frame on which it started, which a jump lowers.

**Fix.** One function says whether a take is stranded: its frame was near or had passed, and is now ahead. Settling, withdrawing and bringing forward all use it. New takes for
such a destination wait until its takes are in order. A node starts on a take whose frame the leader can only have named before a jump.

**Rejected.** Counting every far cue that a node has missed as stranded. One node with a fast clock would then air a cue early. A miss counts only if a replica saw the jump, or the cue was asked for at a time that is still to come.

**Cost.** For 1.2 s after a jump, takes for outputs that were being switched wait for their answer.

**What is left.** If no replica saw the jump, and a cue was asked for longer ago than the jump's length, its miss is made good on its frame, when that comes again.

**Tests.** `registry.Seconds/SetBackBy.*`, for jumps of 8 s, 12 s and an hour, and `SetBack.ANodeStartsOnATakeThatCutJustBeforeThePowerWent`.

**What a second model found.** It tested the fix on real processes. A cue that had just cut before a power cut, or that fell due while its node was dead, waits again after the time goes back, and the earlier source airs.
After a jump of 11 s a take at once aired its earlier source for 34 frames.

| Who saw it come due | What now remembers |
|---|---|
| its node, which then restarted | [That node's disk](../noting-aired-takes.md). It starts on the take. |
| its node alone, with a jump of under 10 s | The node says that a take which it has fired is ahead by its own time. A clock that is merely fast never says that. |
| only the leader, as for a setting or a dead node's cue | The leader stores an empty entry. A later entry with an earlier date shows the jump to every replica. |

The log's word alone brings no cue forward, since a leader that is cut off may have had the wrong date. It only tells a node what to start on, and only if that has not run since the jump.

Reading the code showed one more. A replica that had seen a jump, and took the lead later, put into force any setting that had since been scheduled for before the old time. A jump now applies only to what was stored before it.

**Tests.** The last of `SetBackBy`, `LongSetBack`, `UnseenSetBack`, and `SetBack.ASetting*`.

**What that broke.** A third model rebooted the registry's hall with a date an hour fast, put it right, and then restarted a studio's node with the replicas. A cue aired 30 minutes early: the log's dates said that it had come due.
They cannot show a jump forward. A node now starts on such a cue only if that was itself asked for at a time that is still to come: `SetBack.ACueThatOnlyTheRegistrysWrongDate*`.
Storing that the node had run since was rejected, since a node that was down throughout would still air it early. A jump that is shorter than the cue's wait was open again.
A replica then vouched for a cue whose whole wait it had run through, which one that had restarted could not. [Periods](../nodes-journal.md#periods) have replaced that.

Settings have the same rule if only the log shows the jump. If the leader sees it, any that the old time had passed comes into force, unless it is from before the plant left the time that it is back on.
The rule was not applied there, since a setting that had waited longer than the jump, and was rightly in force, would lapse. Nor does the leader's steady clock help, since a leader that restarted after such a setting came due sees the same in both cases.
