# A take that a lock had stopped still changed its spare's colour

Found on real processes by a model that tested NMOS, and had written none of the code.

**How it showed.** A lock cancelled one take of a scheduled IS-05 bulk. The colour that its SDP stated was given to the spare input all the same.

**Cause.** A salvo's settings were withdrawn only when none of its routes stood.

**Fix.** A colour is stored with the routes that take its spare, and is withdrawn with the last of them. It is also kept if only the first of them is rejected.

**Test.** `registry.Colours.OneGoesWithTheLastTakeOfItsSpareThoughItsSalvoGoesOn`.
