# A router's drain just after the other router had died blacked every output

Found by a model that tested the fixes and had written none of them.

**How it showed.** Red was killed, and blue drained within 0.2 s. The command said that blue must not be stopped, but left it drained, and so empty.

**Cause.** A drain is judged by the links that are known to be down, and a router drops its flows at once. The command's last look took a drained
router for gone, and took nothing back.

**Fix.** A router's drain is judged 0.7 s after it is asked for. The last look counts the router as working, and if it finds harm, the command undrains it.

**Cost.** Those 0.7 s.

**What is left.** A drained router carries nothing even when the other plane fails later. That is what draining it means, and `undrain` ends it.

**Tests.** `editions.RouterDrain.IsRefusedThoughTheOtherPlaneHasOnlyJustDied` and `diagnosis.Draining.ADrainedRouterMustNotBeStoppedOnceAnOutputHasNoOtherPath`.

**What a later model found.** It tested that fix, and had written none of it. An undrain within the 0.7 s was overtaken by the drain, and an `apply`
within it gave a false "no quorum". The drain is now refused in the first case, and judged again in the second (`editions.RouterDrain.*`).

A third tester paused the replica, which moved that window past the undrain. It now counts from the drain's arrival.

**Open, by reading.** A replica that does not know the time when the drain arrives skips that check, so the drain could still overtake its undrain.
It has not been run, and has no test. Such a replica should refuse the drain, or look back from when it judges.
