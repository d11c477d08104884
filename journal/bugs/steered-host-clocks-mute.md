# Open: host clocks that are within their bounds are muted when a daemon steers one

Found by a model that tested hosts with dates of their own, and had written none of it.

**How it shows.** Picture and sound come from two disciplined hosts. The routers' host is slewed by 20 ppm for 3 s, and 113 of 250 frames are muted. So are most, if one source's host swings by 6 us each second, within its bound.

**Cause** (read, not traced). A slew changes the monotonic clock's rate far faster than the links allow for, so they take it for a step. A source whose links have all shown one gives up its host's time for 5 s,
and its stamps need a link's confirmation even while it has that time.

**Not tried.** A source on its host's time could disregard its links. But they are also what catches a host that is further out than it says, so that needs a test for errors beyond the two bounds in their place.

**Test.** `HostClock.KnownIssueASlewOfTheRoutersHostMutes` is expected to fail.
