# A drain ignored a scheduled take to a third-party receiver

Found by a model that tested the fixes and had written none of them.

**How it showed.** `drain` said that the node of the take's source might be stopped. The take then failed.

**Cause.** A drain was judged on timelines and enabled senders. Such a take has no timeline, and its sender is enabled 1 s before the cut.

**Fix.** A drain is refused if it would stop or cut off the node of a source that a third party awaits.

**Cost.** Judging a drain lists the third-party receivers, off the replica's main thread.

**Test.** `Rules.test_the_node_of_a_scheduled_takes_source_cannot_be_drained` in `takes_end_to_end.py`.
