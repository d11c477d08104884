# A resent `apply` claimed an edition that did not exist

Found by a model that tested the clients and had written none of them.

**How it showed.** An id on record was sent again after the plant had gone back. The command listed the change, and named edition 3 of a plant on
edition 2.

**Cause.** The recorded outcome was joined to a fresh proposal.

**Fix.** The answer to a resend lists no changes and gives the running edition. The command says that the id was on record, and what for.

**Cost.** None.

**Test.** `Commands` in `tests/app/launch/several_hosts.py`.
