# A restore that met the removal of its replica left two voters that looked like three

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** `apply` replaced r1, and `restore` came 0.3 s later. The change was lost, and r1 led for good with no vote.

**Cause.** The new epoch [undid the change](restore-undoes-an-apply.md). And nothing took back what a replica does when it, or another, is about to leave.

**Fix.** A replica that is leaving starts no epoch. If another's epoch does without the change, each replica goes back to its own edition's voters, and
takes requests again.

**Cost.** If a removed replica is the only survivor, it must be started again before it can recover.

**Tests.** `editions.Leaving.*`.
