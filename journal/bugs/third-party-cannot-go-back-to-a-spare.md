# A third party could not be taken back to a resting spare

Found by a model that tested NMOS and had written none of it.

**How it showed.** An undo or take was rejected as absent, though the same take worked for one of the plant's destinations.

**Cause.** Only the plant's own routes woke a spare.

**Fix.** Relayed routes use the same rule.

**Test.** `nmos_registry.EndToEnd.Spares`.
