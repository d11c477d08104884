# A hand-over merged the source filters of two inputs on one group

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** The successor's input heard both senders, and the wrong one aired.

**Cause.** Sockets were passed by address alone, so an input could be given the other's, and added its own filter to it. Copied packets were also labelled with
only 15 bits of the filter's address.

**Fix.** A socket's name includes its plane and filter, and a packet's label all of the address.

**Tests.** `HandOvers.test_inputs_on_one_group_keep_their_own_source_filters` in `tests/web/nmos_node/hand_overs.py`.
