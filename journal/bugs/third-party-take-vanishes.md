# A take to a third-party receiver vanished when its device registered again

Found by a model that tested the NMOS connectors and had written none of them.

**How it showed.** The device was never called. The route stayed `accepted`, with no alarm.

**Cause.** Waiting takes lived in the receiver's registration, and were erased with it.

**Fix.** They outlast the registration, and end only through their salvo's record. A take whose receiver stays away fails.

**Cost.** New fields in the log. Entries without them replay as before.

**Tests.** `Orders.*` in `tests/web/nmos_registry/orders_test.cpp`, and `Waiting.test_a_take_outlasts_its_receivers_registration` and
`test_a_take_fails_if_its_receiver_stays_away` in `tests/web/nmos_registry/takes_end_to_end.py`.
