# `apply --force` split an all-or-nothing cue

Found by a model that tested the operator's tools, and had written none of them.

**How it showed.** A new link offset for one output cancelled its take of a scheduled saved salvo, and the other routes cut without it. The dry run
had said "It would do no harm". A test then showed that a restart without the destination did the same.

**Cause.** `abandon_removed` ends the takes of a removed destination, and nothing looked at the rest of their salvos.

**Fix.** A destination is treated as a source already was. `apply` is refused, and names the salvo, unless every route that stands would go. A restart,
which cannot be refused, cancels the salvo whole. The entry checks too, so a cue that races the change wins. Both entries have a new field,
`splits_no_cue`, so that older logs replay as they did.

Cancelling the salvo under `--force` was rejected: a change to one monitor would take a cue from every other output.

**Tests.** `editions.Apply.ForceSplitsNo*` and `editions.OtherFile.AnAllOrNothingCue*`.
