# The as-run log guessed what had played before a restart

Found by a model that checked a record of requests and had written none of the code, by the seeded search, and by the independent check.

**How it showed.** It left out a withdrawn source that had played for 3 s. It named a withdrawn source that never played (seed 122029443). It named a
level that a restart had skipped, and undo went back to that (seed 310006110). It also said `(unknown)` of a source that the node had just played, and
the independent check had been loosened to allow that.

**Cause.** A restarted node gave no `from` for a take that it started on, so the forecast stood. Its doubt was one flag, set only by some withdrawals.
A take that had aired in part could be folded into the base before the take that had its other levels, and the base then held a source that never
played.

**Fix.** The node reports `from` as unknown after any withdrawal or put-back that its earlier run may have met. Its doubt is by level, and ends once
it has played that level. A take is folded only together with those that kept any of it off air. The loosening is taken back.

**What failed.** Seed 310006110 passed once the node was mended, but only because its run also had a withdrawal. Reading its answers showed the third
cause.

A later tester saw the forecast stand once more, for a take that a node had started on and that was then withdrawn. Its `from` is now unknown too
(`agent.Takes.OneThatARestartBeganOn*`).

**Tests.** `registry.OnRecord.ARestartAfter*`, `registry.OnRecord.ALevelThatARestartSkipped*`, `agent.Takes.AfterARestartNames*`,
`drills.seed-122029443` and `drills.seed-310006110`.
