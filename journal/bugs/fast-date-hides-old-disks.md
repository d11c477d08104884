# After a fast date, old disks went unnoticed

Found on real processes by a model that checked its record of requests against the promises, and had written none of the code.

**How it showed.** The registry ran an hour fast, and was put right. Later every replica came back from an old disk. A lock was gone, a take was recorded as `cut` and never played, and `recover` was refused.

**Cause.** A [sitting's](../gone-back.md) id is its date, or the last id plus one if that is greater. So both histories opened the same id.

**Untried.** Let the opening entry carry a least id, a random step above the last and any that a node has reported.

**Test.** `registry.SetBack.KnownIssueOldDisks*`.
