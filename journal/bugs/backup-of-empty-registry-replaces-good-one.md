# A registry that had lost its routes gave the first routes as a backup

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** With every disk empty, `backup` replaced a good file and exited with 0. `export` did likewise.

**Cause.** Neither asked whether the nodes play routes that the registry has lost.

**Fix.** Both refuse, and so does saving the current routes as a salvo.

**Cost.** None.

**Test.** `ForcedRecovery.AnEmptyRegistryJudgesAndCopiesNothingUntilThen` in `editions_test`, and `Commands` in `tests/app/launch/several_hosts.py`.
