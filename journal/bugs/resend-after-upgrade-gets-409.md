# After an upgrade from 0.5.0, a resend got 409

Found by a model that tested the operator's tools, and had written none of them.

**How it showed.** A cue's source lacked one of its destination's levels. Its resend after the upgrade got "the id was already used", and the cue cut.

**Cause.** 0.5.0 stored a digest of the resolved flows, and cleared such a level. Since 0.7.0 the level is kept, so [the digest that stands in for 0.5.0's](resend-gets-409.md) differed.

**Fix.** That digest is made from the flows as 0.5.0 resolved them. Only a salvo with such a route pays for it.

**Test.** `editions.SilentCamera.AResendMatchesWhatRelease05Stored`.
