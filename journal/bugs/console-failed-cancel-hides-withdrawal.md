# A failed cancel hid a later withdrawal

Suspected by a model that tested the console and had written none of the code, and then shown by its test.

**How it showed.** A cancel reached no replica. When someone's lock then withdrew the salvo, its owner got no banner.

**Cause.** The page took any withdrawal of a salvo that it had tried to cancel for its own.

**Fix.** It does so only if the registry is known to have taken the cancel up.

**Tests.** `console.Banners`.
