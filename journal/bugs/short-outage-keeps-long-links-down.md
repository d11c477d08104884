# A short outage keeps long links down for seconds (open)

Found by a model that tested networks and had written none of it.

**How it shows.** Six far venues lose red for 300 ms, and a second later blue. Outputs are black for up to 2 s.

**Cause, by reading.** A link comes back only when both ends have the same map of links. Across a long link they need never agree while other links are still coming back.

**Left to try.** Count a neighbour as caught up once it has had the whole map, as [the work that was set aside](../set-aside-work.md) did.

**Test.** `drills.KnownIssue.short-outage-of-long-links`.
