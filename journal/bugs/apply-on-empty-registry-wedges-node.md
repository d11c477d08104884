# An empty registry let `apply` remove a source that was on air

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** With every disk empty, removing an on-air source was accepted. After `recover`, its viewer's node never cut again. `drain` passed
that source's node too.

**Cause.** Changes were judged by stored routes that were known to be lost. The recovery then adopted a removed flow, and the node dropped every push
that named it.

**Fix.** Changes and drains get 409 while any node plays routes that the registry has lost. A recovery adopts a removed flow as unrouted.

**Cost.** The operator must recover first.

**Test.** `ForcedRecovery.AnEmptyRegistryJudgesAndCopiesNothingUntilThen` in `editions_test`.
