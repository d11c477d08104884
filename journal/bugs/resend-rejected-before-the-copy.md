# A resend of a salvo that had aired was rejected

**How it showed.** The seeded search left no replica with a salvo's entry, and resent the salvo as the registry came back. It was rejected, though it had been accepted and had aired.
`fabric recover` then put the earlier sources back. 0.8.0 does the same.

**Cause.** The leader copies what an estranged node holds into the log, and that copy answers a resend. For a few milliseconds after an election there is no copy, and the resend was
judged as a new take, which is rejected for such a node.

**Fix.** A take for an estranged node waits, for a second at most, until the leader has the node's holdings. If they have its id, it waits for the copy too.

**Test.** `drills.seed-2100000020798`.
