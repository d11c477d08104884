# A half-copied credentials folder locked out a token that was not revoked

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** After `--replace operator`, the copy to a host broke off between `operator.token` and `replaced-tokens.txt`. The old token got 401.

**Cause.** A new token beside the old list looks just like a token that was replaced and revoked at once.

**Fix.** A token whose predecessor stays good begins with `next-`, and the list that goes with it names it. A running process that finds such a token
without that list keeps what it had, and logs that. A token from `--replace --revoke`, or one written by hand, has no mark and shuts the old one out
at once.

**Cost.** Such tokens are five characters longer, and the list has lines that earlier releases skip.

**What failed.** To go by the list's date was considered and dropped: a tool that copies only changed contents would then never revoke a leaked token.

**Test.** `Credentials.ANewTokenThatIsCopiedFirstDoesNotLockOutTheOldOne`.

**A start on such a folder** refused the old token too, since no file there held it any more. The list now names every current token, and the new
token's mark ends in eight digits of its predecessor's SHA-256. A process that finds a marked token which the list lacks also accepts the listed token
with those digits. A revocation rewrites the list, so it brings no revoked token back.

That makes such tokens nine characters longer still. A folder from an earlier release has no such list until its first `--revoke`.
To put the whole digest in the token, and need no list, was dropped: a list that was copied first, or deleted, would have revived a revoked token.

**Tests.** `Credentials.AStartOnAHalfCopiedFolderKeepsTheOldToken` and `AStartOnAHalfCopiedFolderBringsNoRevokedTokenBack`.
