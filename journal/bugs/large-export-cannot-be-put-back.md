# A large plant's export could not be put back

Found by a model that tested the clients and had written none of them.

**How it showed.** `salvo` got 413 for the export of 90,000 destinations.

**Cause.** A salvo may have 100,000 routes, but a body only 4 MiB.

**Fix.** Replicas take up to 64 MiB at `/api/v1/salvos/large`, which the command uses when it must. The usual path keeps its limit, since nodes serve it beside their media. `export` refuses what is more than one salvo.

**Test.** `cli.Limits.Exports`.
