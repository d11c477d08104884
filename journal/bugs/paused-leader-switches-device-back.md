# A leader that was paused switched a third-party receiver back

Found by a model that tested the NMOS connectors and had written none of them.

**How it showed.** The new leader delivered two takes. The old one woke, and sent the first again, 5 s after its frame.

**Cause.** The lead and the time were checked when a call began, and not between its steps.

**Fix.** A PATCH leaves only within 100 ms of the leader's having seen a quorum, and within its take's time. That is checked just before it is written to the
socket.

**Cost.** IS-05 has no way to refuse a stale request, so a pause between that check and the write itself would still let one through.
A model that tested NMOS showed that on real processes: the device stayed on the earlier take, with no alarm.

**Second fix.** When a receiver registers that it has left its last take, the leader reads its `/active`. If that names the instant of one of the fabric's earlier takes for it, the last take is handed over again.
The earlier source still plays until then, which no controller of IS-05 can prevent. The instants of the last 20,000 takes are kept in memory.

At first this also aired a take that the device had never played, through a later lock. The next tester found that. The device must now have said that it played the take.

**Third fix.** The second was called done without a rerun of the finder's script, which still showed the bug: its device serves no `/active`.
For a device that does not say how it was activated, the evidence is now the sender that it registers. At each change of leader, every replica notes the takes that were being handed over.
A return to one of their senders within 10 minutes is put right, once. That can overturn another controller which chooses that very sender then, and nothing in such a device's messages tells the two apart.
Also, a try used to count though no call was made, so the fabric gave up if the right sender was unregistered for 10 s.

**Rejected.** Having the paused leader tell its successor fails if it then dies, or if the network held the request. Counting any earlier instant as stale would overturn a controller that gives UTC for TAI.

**Tests.** `Calls.DoNotLeaveOnceTheLeadIsInDoubt` in `tests/web/nmos_registry/orders_test.cpp`, and `nmos_registry.EndToEnd.StaleRequests`.
