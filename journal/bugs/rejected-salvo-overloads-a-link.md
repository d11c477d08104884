# A rejected salvo's flows were fetched all the same

Found by a model that tested the takes and had written none of the code.

**How it showed.** A salvo that did not fit was rejected, and one that did followed 100 ms later. An output that neither named lost a second.

**Cause.** A follower hinted the routes that fitted before the verdict. The node held those flows for 500 ms, outside the accounts.

**Fix.** A follower leaves to the leader a salvo that requires all and does not fit, and one that takes much of a link. The leader revokes the hints of
rejected routes as soon as it has planned, so a slow disk does not prolong them. The replica that hinted does so again when it applies the entry.

**Cost.** On a nearly full link, joins begin one hop later.

**Tests.** `registry.FullLinks.NothingIsFetchedForASalvoThatDoesNotFit` and `FetchingStopsWhenTheLeaderRejectsASalvo`.
