# A scheduled take fetched its SDP from the address that the sender used to have

Found by a model that tested the clients and connectors and had written none of them.

**How it showed.** A device registered again with its senders' addresses swapped. The receiver was given the other stream, and status named the wanted one.

**Cause.** The order kept the address from when it was accepted.

**Fix.** The sender, whether registered or the plant's, is looked up and checked again for each attempt to hand the take over. Enabling one of the plant's
senders also restates its active parameters, since the same call used to activate whatever a controller had only staged.

**Cost.** A take fails if its sender is not registered by 1 s after its frame, even if the old address would still have answered.

**Tests.** `test_a_take_fetches_the_sdp_from_where_its_sender_has_it_by_then`, `test_a_take_fails_if_its_sender_stays_away` and
`test_a_sender_is_enabled_without_what_a_controller_has_only_staged` in `tests/web/nmos_registry/takes_end_to_end.py`.
