# A node's answer to a cancel did not name other nodes' destinations

Found by a model that tested the life of a take, and had written none of it.

**How it showed.** They read as `""`, with levels `(added)`.

**Cause.** A node keeps only its own destinations' names.

**Fix.** The replica puts the others into its answer.

**Tests.** `registry.OnRecord.ANodeIsGivenTheNames*`.
