# The history said that a take cut from a source that never played

Found by two models that tested the takes and the record, and had written none of the code.

**How it showed.** While an earlier take kept missing, a later breakaway's line gave that take's source as `from`, for about a second. This is the
likely cause of the one `false_history` on a starved Larkspur, where a missed take waits for seconds. That run's record was not kept, so that is not
proved.

**Cause.** A node said nothing of a cut that followed from the takes that had fired. A replica filled in `from` by all the takes before it, fired or
not.

**Fix.** A node names what played after any earlier take that has not aired. A replica shows `(unknown)` where its forecast rests on a take that the
node has not reported as aired.

**Tests.** `registry.OnRecord.ACutBehindATakeThatKeepsMissingIsFromWhatPlayed`.
