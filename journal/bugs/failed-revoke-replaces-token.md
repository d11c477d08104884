# A failed revocation had already replaced the token

Found by a model that tested the clients and had written none of them.

**How it showed.** During a change of authority, `--replace operator --revoke` exited with 1. The token was new, and the leaked one still valid.

**Cause.** The check came after the first write.

**Fix.** It comes before any.

**Cost.** None.

**Test.** `Commands` in `tests/app/launch/several_hosts.py`.
