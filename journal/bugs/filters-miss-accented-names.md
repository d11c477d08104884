# Filters ignored letter case only from A to Z

Found by a model that tested the clients and had written none of the code.

**How it showed.** `status écran --check` left out "Écran", and exited with 0 while it was stale.

**Cause.** Patterns were matched on bytes.

**Fix.** Both sides are folded as names are, and matched by characters.

**Tests.** `cli.TrueAnswers.OnAPlant`.
