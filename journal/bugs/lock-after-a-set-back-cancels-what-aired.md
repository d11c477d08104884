# After the time went back, a lock cancelled a take that had aired

Found on real processes by a model that checked its record of requests against the promises, and had written none of the code.

**How it showed.** A take cut, and a power cut put the hall's fast date right. Its output was locked before its node was back, and started on the earlier source. The history said `cancelled`.

**Cause.** `Withdrawer::close_takes` withdraws a stranded take without its node's word. `Crosspoint::drop` judges by frame numbers whether an earlier run may have fired it.

**Untried.** Leave the take closing until its node has its routes and has reported. Let the node's note of what aired mark withdrawals too.

**Test.** `registry.SetBack.KnownIssueALock*`.
