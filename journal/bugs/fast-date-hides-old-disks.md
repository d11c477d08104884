# After a fast date, old disks went unnoticed

Found on real processes by a model that checked its record of requests against the promises, and had written none of the code.

**How it showed.** The registry ran an hour fast, and was put right. Later every replica came back from an old disk. A lock was gone, a take was recorded as `cut` and never played, and `recover` was refused.

**Cause.** A [sitting's](../gone-back.md) id is its date, or the last id plus one if that is greater. So both histories opened the same id.

**Fix.** If the date is no greater than an id that has been used, the opening entry carries `least_sitting`, a random step above that. A leader that hears a greater id from a node opens another sitting above it.
An entry that is dated ahead no longer passes for proof that a sitting is open. Entries without the field replay as before.

**Test.** `registry.SetBack.OldDisksAreNoticedAfterwards`.

**What a second model found, by reading.** `has_opened_between` still read ids as dates, so a lock that was taken between such a return and its node's first report did not outlast the recovery.
The leader now goes by the sitting of the lock's own entry, and by dates only once that record has gone: `SetBack.ALockThatIsTakenBeforeTheyAreNoticed*`.

**What is left.** If only the lost history had the fast date, the sitting of such a lock has a lower id than the node's, like one that both histories share. The lock is then dropped: `SetBack.KnownIssueSuchALock*`.
Keeping every such lock would bring back those that lost entries had lifted. Storing which sittings began at a cold start is untried.
