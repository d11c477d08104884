# A hand-over just after an interface was made again left that plane dead

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** `fabric restart` came within a second of the interface's return. The plane never came back, not even after another hand-over.

**Cause.** The successor inherited sockets on the old interface, and watched only for a change from the one that it saw at its start.

**Fix.** Once on air, it asks each socket which interface it is on, and reopens those whose interface has gone.

**Rejected.** Passing on the old process's idea of the interfaces. It may reopen its sockets just after it has passed them on.

**Test.** `test_so_it_does_if_a_node_hands_over_before_it_has_noticed` in `tests/app/launch/two_networks.py`.
