# Previews listed removed destinations

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** While the first replica was down, each was shown as one to change, named "(removed)".

**Cause.** A removed row has node 0, and was listed when that process was not heard.

**Fix.** Only the plant's present destinations are listed.

**Cost.** None.

**Test.** `ForcedRecovery.APreviewListsNoRemovedDestination` in `editions_test`.
