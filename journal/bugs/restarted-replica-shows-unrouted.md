# A restarted replica told panels that playing outputs were unrouted

Found by a model that tested panels and compressed pictures and had written neither.

**How it showed.** A Videohub panel that reconnected at once got input -1 for every output, in 10 restarts of 10. A sole replica also blanked the TSL displays, in 3 of 4. The first report of the node put both right.

**Cause.** Panels were served as soon as the log gave the numbers, which is before any node has reported.

**Fix.** They wait until each destination's node has reported, for at most 2 s. Showing the wanted route instead could show a take that failed. Neither protocol can say "unknown", so a node that stays unheard still shows as unrouted.

**Test.** `Gallery.ARestartedReplicaShowsNothingUntilItHasHeardEachNodeOrGivenItUp`.
