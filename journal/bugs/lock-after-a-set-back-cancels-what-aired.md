# After the time went back, a lock cancelled a take that had aired

Found on real processes by a model that checked its record of requests against the promises, and had written none of the code.

**How it showed.** A take cut, and a power cut put the hall's fast date right. Its output was locked before its node was back, and started on the earlier source. The history said `cancelled`.

**Cause.** `Withdrawer::close_takes` withdraws a stranded take without its node's word. `Crosspoint::drop` judges by frame numbers whether an earlier run may have fired it.

**Fix.** A stranded take stays closing until its node has its routes and has reported. A node that starts on it says so before its first frame. If the take's frame draws near first, it is withdrawn as before.
The node's note of what aired marks withdrawals too, so one that had aired is `unconfirmed`, and not `cancelled`.

**Cost.** A lock or cancel cannot confirm that it stopped such a take while the node is away.

**Tests.** `registry.SetBack.ALockLeavesATakeThatCutBeforeThePowerWent` and `ALockStopsATakeThatItsDeadNodeNeverAired`.

**What is left.** A cue that is now far ahead is withdrawn by the lock's own entry, and never closes, so its node starts on the earlier source: `SetBack.KnownIssueALockLeavesSuchACueToo`.
By reading, so does a part of an all-or-nothing salvo.

**Untried.** Close a cue that was asked for after the lock's date. Let `can_wait_whole` count a stranded take as due, once nothing can bring the salvo's other parts forward meanwhile.
