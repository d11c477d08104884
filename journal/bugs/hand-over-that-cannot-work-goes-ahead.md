# A hand-over that could not work went ahead

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** With a new `link.key` the node went black. With its address gone from the host it lost its API. A successor started by root unlinked the ring
of a node that ran as another user.

**Cause.** The rehearsal uses the old process's packets after their seals have been opened, and its UDP sockets. It tried neither the key nor the web port. A
ring of another user is replaced when it is opened.

**Fix.** The two compare a mark of their keys. Before it opens anything, the successor checks that it runs as the node's user and can listen at its address.
Otherwise the old process plays on.

**Tests.** `test_another_link_key_is_refused` and `test_a_successor_of_another_user_leaves_the_ring_alone` in `tests/app/cli/hand_over.py`, and `LostAddress` in
`tests/web/nmos_node/hand_overs.py`.
