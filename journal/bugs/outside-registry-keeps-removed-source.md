# An outside registry kept a removed source

Found by a model that tested the clients and had written none of them.

**How it showed.** While the registry answered 503, one change added a source and the next removed it. The registry then listed the source and its
flow until the node restarted.

**Cause.** The first edition's registrations stayed in the queue, and deletions are sent ahead of it.

**Fix.** A new edition replaces the queue, as soon as no request is on its way.

**Cost.** None.

**Test.** `Outage` in `tests/web/nmos_node/editions.py`.
