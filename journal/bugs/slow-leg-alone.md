# An input on its slower leg alone could stay black, or refuse a hand-over

Found by a model that tested the connectors and had written none of them. No release had it.

**How it showed.** With a leg 90 ms behind, the other's death left every picture late for good. At 70 ms it played, but `fabric restart` failed.

**Cause.** The allowances for pacing and for the loss of the faster leg added up to more than the buffer, so the source never moved. And a successor was not told of the second allowance, so it kept moving the source.

**Fix.** A picture that ends past the buffer always moves the source, and a leg that would cause that counts as weak. A hand-over carries the allowance.

**Cost.** A leg near that limit is now reported as weak.

**Tests.** `Legs.TheSlowerPlaysInTheEndAtAnySkew`, `HandOver.GoesAheadOnTheSlowerLegAlone`.
