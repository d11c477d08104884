# `failed` outlasted a later take that cut

Found by a model that tested the life of a take, and had written none of it.

**How it showed.** Of two scheduled takes the first failed and the second played. The status stayed `failed`.

**Cause.** Only the accepting of a take cleared the flag.

**Fix.** So does a cut on a later frame than the last that the failed take missed.

**Tests.** `registry.Ending.AFailureIsCleared*`.
