# A leader that was paused switched a third-party receiver back

Found by a model that tested the NMOS connectors and had written none of them.

**How it showed.** The new leader delivered two takes. The old one woke, and sent the first again, 5 s after its frame.

**Cause.** The lead and the time were checked when a call began, and not between its steps.

**Fix.** A PATCH leaves only within 100 ms of the leader's having seen a quorum, and within its take's time. That is checked just before it is written to the
socket.

**Cost.** IS-05 has no way to refuse a stale request, so a pause between that check and the write itself would still let one through.
A model that tested NMOS showed that on real processes, and it is open: the device stays on the earlier take, with no alarm. Its test is the known issue of `nmos_registry.EndToEnd.Waiting`.
Left to try: a leader that finds, after a write, that its time had run out asks its successor to deliver the last take again.

**Tests.** `Calls.DoNotLeaveOnceTheLeadIsInDoubt` in `tests/web/nmos_registry/orders_test.cpp`.
