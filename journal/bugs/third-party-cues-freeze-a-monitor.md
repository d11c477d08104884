# Cues for a third-party receiver froze one of the plant's destinations

Found by a model that tested the NMOS connectors and had written none of them.

**How it showed.** With 12 cues a second apart, a salvo for now with that receiver and a monitor was named 12 s ahead, and so was the monitor's next take.

**Cause.** The earliest time for a receiver was chained through all its cues.

**Fix.** A take waits only for a cue that the device may be handed before the take is stored.

**Tests.** `Orders.HoldUpATakeOnlyIfTheDeviceMayHaveThem` in `tests/web/nmos_registry/orders_test.cpp`.
