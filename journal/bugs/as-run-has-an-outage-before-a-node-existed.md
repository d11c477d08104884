# An added node was `unheard` from the start of the plant

Found by a model that tested the as-run log on real processes, and had written none of it.

**How it showed.** `apply` added a node with a routed output. Every replica logged `unheard` for it, dated long before.

**Cause.** A node with no account was taken to have been silent since the replica's watch began.

**Fix.** The silence counts from when the replica first saw that node with outputs, and only once it has lasted 2 s.

**Test.** `LoggedEdition.AnAddedNodeIsUnheardOnlyFromThen`.
