# After the time went back, a lock cancelled a take that had aired

Found on real processes by a model that checked its record of requests against the promises, and had written none of the code.

**How it showed.** A take cut, and a power cut put the hall's fast date right. Its output was locked before its node was back, and started on the earlier source. The history said `cancelled`.

**Cause.** `Withdrawer::close_takes` withdraws a stranded take without its node's word. `Crosspoint::drop` judges by frame numbers whether an earlier run may have fired it.

**Fix.** A stranded take stays closing until its node has its routes and has reported. A node that starts on it says so before its first frame. If the take's frame draws near first, it is withdrawn as before.
The node's note of what aired marks withdrawals too, so one that had aired is `unconfirmed`, and not `cancelled`.

**Cost.** A lock or cancel cannot confirm that it stopped such a take while the node is away.

**Tests.** `registry.SetBack.ALockLeavesATakeThatCutBeforeThePowerWent` and `ALockStopsATakeThatItsDeadNodeNeverAired`.

**Cues, cancels and whole salvos.** That left out three cases. A lock's own entry withdrew a cue that was now far ahead, a cancel's withdrew any such take, and an all-or-nothing salvo did not wait.
`StrandedTakes::may_have_aired` now decides all three. The leader makes such a cancel `near`, and lists such a cue as `closing` in the lock's `heard`, which no earlier entry does.
No part of a whole salvo is brought forward while it waits. The tests are `SetBack.ALockLeavesSuchACueToo`, `ACancelLeaves*` and `WholeSalvoSetBack`.

**A jump that is shorter than the cue had waited** leaves no trace in the log's dates. [Periods](../nodes-journal.md#periods) now show that there may have been one.
A cancel that is `near` would leave a third party's take to cut, so that of such a salvo is near only for the nodes.

**Rejected.** Closing every cue whose node is away. No cancel could then be confirmed while a node is down.
