# A leader that was paused switched a third-party receiver back

Found by a model that tested the NMOS connectors and had written none of them.

**How it showed.** The new leader delivered two takes. The old one woke, and sent the first again, 5 s after its frame.

**Cause.** The lead and the time were checked when a call began, and not between its steps.

**Fix.** A PATCH leaves only within 100 ms of the leader's having seen a quorum, and within its take's time. That is checked just before it is written to the
socket.

**Cost.** IS-05 has no way to refuse a stale request, so a pause between that check and the write itself would still let one through.

**Tests.** `Calls.DoNotLeaveOnceTheLeadIsInDoubt` in `tests/web/nmos_registry/orders_test.cpp`.
