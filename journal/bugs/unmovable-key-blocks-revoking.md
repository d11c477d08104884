# A token could not be revoked if the authority's key could not be moved

Found by a model that tested the as-run log, upgrades and starts, and had written none of them. 0.6.0 did not have it.

**How it showed.** `--replace operator --revoke` failed on a folder from 0.6.0 that was a mount point, or whose parent was another user's, or that had a key both inside and beside it.
`--replace authority` with such a parent failed too, but only after it had added an authority whose key was lost.

**Cause.** Every change first moved the key out of the folder, and a new authority's certificate was written before its key.

**Fix.** A key that cannot be moved stays and serves, and the command says to leave it off the hosts. Copying it across was rejected: the parent of a mounted folder may not last.
Two keys stop only the steps that need one. A new key is written first.

**Test.** `Credentials.ATokenIsRevokedThoughTheAuthorityKeyCannotBeMoved`, `Credentials.AnAuthorityWhoseKeyCannotBeWrittenReplacesNothing`.
