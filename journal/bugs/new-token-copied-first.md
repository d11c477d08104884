# A half-copied credentials folder locked out a token that was not revoked

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** After `--replace operator`, the copy to a host broke off between `operator.token` and `replaced-tokens.txt`. The old token got 401.

**Cause.** A new token beside the old list looks just like a token that was replaced and revoked at once.

**Fix.** A token whose predecessor stays good begins with `next-`, and the list that goes with it names it. A running process that finds such a token
without that list keeps what it had, and logs that. A token from `--replace --revoke`, or one written by hand, has no mark and shuts the old one out
at once.

**Cost.** Such tokens are five characters longer, and the list has lines that earlier releases skip. A process that starts on a half-copied folder has
no old token to keep.

**What failed.** To go by the list's date was considered and dropped: a tool that copies only changed contents would then never revoke a leaked token.

**Test.** `Credentials.ANewTokenThatIsCopiedFirstDoesNotLockOutTheOldOne`.

**Still open.** A process that starts on a half-copied folder refuses the old token, which no file there holds any more.
`Credentials.KnownIssueAStartOnAHalfCopiedFolderKeepsTheOldToken` is expected to fail. No fix was tried: the new token's file would have to vouch for the old one.
