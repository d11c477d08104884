# One hung device made healthy devices cut late

Found by a model that tested the NMOS connectors and had written none of them.

**How it showed.** With 200 receivers of a hung device in the salvo, a third of the healthy ones cut over a second late.

**Cause.** All devices shared 128 calls, which went to the lowest ids.

**Fix.** Each device has eight calls of its own, and a limit on its share of the rest.

**Cost.** The leader may have 768 calls open.

**Tests.** `Waiting.test_a_device_that_hangs_holds_up_no_other` in `tests/web/nmos_registry/takes_end_to_end.py`.
