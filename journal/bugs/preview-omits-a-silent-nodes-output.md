# A restore's preview left out an output of a silent node

Found by a model that checked its record of requests against the promises, and had written none of the code.

**How it showed.** A node was cut off, and fired a cue. From 2 to 4 s after that, a restore listed no change, and then switched that output.

**Cause.** The list trusted what an output last played for as long as its process counted as alive, which is 4 s. Status stops calling it `pending` after 2 s.

**Fix.** What it plays is unknown as soon as its status is stale for want of reports, so it is listed with `now: null`.

**Test.** `editions.Apply.APreviewListsTheCueOfASilentNodeAtEveryMoment`.
