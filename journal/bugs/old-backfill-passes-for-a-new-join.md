# A paused node cost another node five frames

Found by the seeded search (seed 1100053864).

**How it showed.** Beside a link of 199 ms, one node was paused for 288 ms. A take on the other node cut, played five frames, and lost five.

**Cause.** The room's router joined a stream for the first node, left it when that node's link went down, and joined it again within the round trip.
What is still on its way then has a hole behind it, and is dropped until backfill shows that the stream is joined. But this backfill answered the
first join. So the tail was let through, and a take cut to it.

**Fix.** Backfill is no evidence, and is dropped with the rest of the tail. It was taken for evidence because a head start sends a stream unasked. The router
that does that now says so, in `TrunkMessage.offered`.

**That made a bug**, which a model that tested the fix and had written none of it found. The tail was now dropped for the link's whole *stated* round trip. On a link that is quicker than its `latency`,
the new join's own backfill came within that time, and was thrown away. A salvo that took a source back 0.2 s after leaving it split, with no fault. So a message that joins such a stream again is now numbered,
and the neighbour answers with that number ahead of the backfill, which ends the wait. An answer without a number would have had the first fault: it may be to an earlier join.

**Cost.** One more message for each such join, and one more message for each link in a head start. If either is lost, or backfill overtakes it, a take of a stream that was just left can miss its frame.

**Tests.** `mesh.LeftStream.NothingThatWasOnItsWayCountsForANewJoin`, `OnlyTheAnswerToTheLatestJoinEndsTheWait`, `AnOfferEndsTheWait`, `drills.seed-1100053864` and `take-back-on-quick-links`.
