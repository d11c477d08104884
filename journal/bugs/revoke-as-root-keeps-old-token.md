# A token that root revoked stayed valid

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** In a folder that the service's user owns, `credentials --replace operator --revoke` succeeded as root, and the old token still
worked.

**Cause.** The new files belonged to root. The processes could not read them, took that for a half-made copy, and kept what they had.

**Fix.** A file that is replaced keeps its owner and group, and a new one gets those of `link.key`. The draft is made afresh, so that root follows no
link that was left in its place.

**Cost.** None. A copy to another host that loses the owner is still only logged there: refusing the old tokens instead would lock every operator out
during a copy.

**Test.** `Credentials.StayTheirOwnersWhenRootChangesThem` in `launch_test`, which needs root.
