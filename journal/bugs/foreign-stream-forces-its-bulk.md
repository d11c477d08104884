# One foreign stream forced its whole bulk

Read in the code by a model that tested the NMOS connectors and had written none of them.

**How it showed.** Another receiver of the bulk was switched to an absent source, and got 200.

**Cause.** A receiver is connected whether or not its stream has begun, and the node asked for that with `force`, which covers a whole salvo.

**Fix.** An activation's `force` holds only for spare inputs, and only takes that have one are stored as forced.

**Cost.** A drained node now refuses a foreign stream, as it does any other take.

**Tests.** `Receivers.test_a_foreign_stream_forces_nothing_else_in_its_bulk` in `tests/web/nmos_node/connections.py`.
