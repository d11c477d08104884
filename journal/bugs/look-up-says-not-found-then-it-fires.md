# After a 504, a look-up said "not on record", and the take then cut

Found by two models that tested the log and the record, and had written none of the code.

**How it showed.** With writes of 0.9 s, a take got 504, its look-up got 404, and the take cut 2 s later.

**Cause.** A read waited only for what the leader had synced, and the take's entry was appended but not yet written.

**Fix.** A look-up of an id that the replica does not know waits until everything that the leader has appended is applied or discarded, and until the
replica itself holds no sending of that id. On slow disks a 404 therefore takes as long as a commit, or becomes a 504.

**What a second model found.** It tested that fix, and had written none of it. After a cancel's 504 the look-up said that the take stood, since only a
missing id was read so thoroughly. `GET /history/ID` was not read so at all. Both are now, for any salvo that a cancel could still change. It also saw,
by reading, that a follower which is killed leaves what it forwarded alive. So for 2.5 s after a replica has hung up, no other says 404.

Sendings that other processes hold are [another page's](look-up-misses-a-killed-process-request.md).

**Tests.** `registry.FailingDisks.ALookUpDoesNotMiss*`, `registry.LateRequests.NoLookUpMisses*` and `editions.Lagging.TheHistoryDoesNotMiss*`.
