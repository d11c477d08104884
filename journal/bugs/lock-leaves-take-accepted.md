# A lock left a take at a dead node `accepted`

Found by the independent check, with seed 22302.

**How it showed.** The node came back within a second and started on a later take. The locked-out take ended as `accepted`, where the manual says
`cancelled`. It never went on air.

**Cause.** A closing take stood if its node said that it was over, and "unknown" counted as over.

**Fix.** Such a take is not known to have cut, so it is withdrawn.

**Tests.** `registry.OnRecord.ALockOfTwoTakes*`.
