# A restore left nodes on a later edition ignored for good

**How it showed.** The seeded search: two replicas came back empty, and quickly made a quorum with one that had missed two editions. A restore was accepted 3.5 s later. Every output then
stayed `stale`, and no take was accepted. A `recover` at such a moment was told that there was nothing to recover.

**Cause.** A registry with a quorum waits 5 s before it fetches a later edition, and did not count itself as still learning meanwhile. The restore began an epoch, and an edition from before an epoch is never taken up.

**Fix.** A node that has routes and is ahead holds up a recovery or restore, which asks for its edition at once. The operator is told to ask again, and that then works.
The search's operator does so too (`asks_again`).

**Test.** `drills.seed-2100000104803`.
