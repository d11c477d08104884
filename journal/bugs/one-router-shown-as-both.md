# `both` on planes that share a router, after a one-plane output had held the flow

Found by a model that tested the media path and had written none of the code.

**How it showed.** A preview on red alone played cam2. A second output on that node was taken to it, and showed `both` on a plant with one router.

**Cause.** Whether the planes meet was worked out for the planes that were held, and again only when the flow had a gap.

**Fix.** It is worked out from both paths whatever is held, and a new hold always measures the paths again.

**Tests.** `diagnosis.LonePlane.CopiesThatShareARouterAreNoProtectionThoughAnotherOutputHeldOneFirst`.
