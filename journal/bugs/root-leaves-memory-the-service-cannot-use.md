# After root had run a node, the service could not start

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** Root ran a dead node's `argv`. Its ring was unreadable to the service's group, and every later start of the service failed with
"Permission denied", naming no file to delete.

**Cause.** Root's process replaced the ring and the boards with its own, which no other user may remove from `/dev/shm`.

**Fix.** Root uses the shared memory of the folder's owner as it is, and gives that owner any that it makes. If another user does hold a name, the
error gives the file.

**Cost.** None.

**Test.** `Users` in `tests/app/launch/several_hosts.py`, which needs root.
