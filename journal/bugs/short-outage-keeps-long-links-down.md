# A short outage kept long links down for seconds

Found by a model that tested networks and had written none of it.

**How it showed.** Six far venues lost red for 300 ms, and a second later blue. Outputs were black for up to 2 s.

**Cause.** A link came back only when both ends had the same map of links. Across a long link they need never agree while other links are still coming back.

**Fix.** A neighbour that returns is sent the whole map as a numbered briefing, and counts as caught up once it confirms that. This comes from [the work that was set aside](../set-aside-work.md).

**Left out.** That work also bore with a silent link for up to 640 ms if flows had no other way. Takes are then planned over a dead link, and this case does not need it.

**Cost.** One more field in each hello, and one list of link states for each return.

**Test.** `drills.short-outage-of-long-links`.
