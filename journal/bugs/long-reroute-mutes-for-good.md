# A reroute of 120 ms muted two-clock audio for good

Found by a model that tested the media path and had written none of it.

**How it showed.** A 2 ms link gained 120 ms each way. Audio played for 5 s, and was then muted with no end.

**Cause.** The clock's timeouts came from the longest link in the plant file. What a link confirms is a round trip old, so it was restarted for ever, its adverts were
refused, and the root's beat arrived stale.

**Fix.** Each timeout allows for what its link has been measured to have grown, up to 300 ms each way. An advert carries the growth along its way from the root.

**Cost.** A lost root or a dead link is noticed later, by as much as the links have grown. Sync and Announce are two bytes longer.

**Test.** `Reroute.FarBeyondThePlantFileIsFollowedThereAndBack`.
