# Cancelling one receiver of a bulk changed the rest

Found by a model that tested the NMOS connectors and had written none of them.

**How it showed.** The rest became all-or-nothing, so one lock stopped it all. It beat an operator's later take on the same frame. While its source was down,
the cancel was refused.

**Cause.** The log could cancel only whole salvos, so the node asked for the rest again, as a new salvo.

**Fix.** A cancel may name settings and levels, and then withdraws only those. The rest keeps its entry. If it is too near the frame, it changes nothing and is
refused.

**Cost.** New fields in a cancel's entry. Entries without them replay as before.

**Tests.** `Receivers.test_a_cancel_leaves_the_rest_in_its_place_among_other_takes` and `test_senders_of_a_bulk_are_cancelled_one_by_one` in
`tests/web/nmos_node/connections.py`.
