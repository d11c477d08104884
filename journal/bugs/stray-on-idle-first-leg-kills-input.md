# A stray sender on an idle first leg went on air, and shut the true one out

Found by a model that tested the connectors and had written none of them. No release had it.

**How it showed.** An input played on its second leg. Another sender reached the first for 0.2 s: four of its frames played, and then nothing.

**Cause.** [The first leg's precedence](second-leg-airs-another-sender.md) needed only two packets.

**Fix.** It needs half a second of steady sending.

**Cost.** A wrong sender that came first on the second leg plays that much longer. A stray that lasts longer is believed, since it cannot be told from a true first leg.

**Tests.** `Legs.AStrayOnAnIdleFirstLegCostsNothing`.
