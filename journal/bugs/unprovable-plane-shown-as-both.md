# `both` on a two-clock route that one plane alone would mute

Found by a model that tested the media path and had written none of the code.

**How it showed.** A venue's blue link declared 40 us of asymmetry. The route was `live`, `proven` and `both`, and was muted for good when the red
router died.

**Cause.** A plane was judged by its packets, and never by the bound that its links would give.

**Fix.** Two checks, since each misses what the other sees. Each node reports the bound that its parents in each plane offer, and the registry sums
those for the route's clocks: that sees real noise. But a blue router can have its narrow bound from a red one, so the destination also sums the
declared asymmetries over each plane alone.

**What is left.** A link that is noisy, and does not declare it, behind a router that takes its time from the other plane, is seen by neither check.

**Tests.** `diagnosis.LonePlane.APlaneThatCouldNotProveTwoClocksIsNoProtection` and `NorIsOneWhoseRouterHasItsNarrowBoundFromTheOther`.
