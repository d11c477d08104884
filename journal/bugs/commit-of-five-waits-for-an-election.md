# With five replicas, a salvo missed its frame when the leader froze

Found by a model that was fixing other causes of missed frames.

**How it showed.** In simulation, 5 of 40 big salvos missed when the leader froze within 8 ms of them.

**Cause.** A follower and the leader are no majority, so only the leader knew of the commit. The entry then waited for an election.

**Fix.** Proven followers tell each other what they acknowledge, and each commits an entry of the term once it knows that a majority holds it. They do so only where the leader
allows it, which one that is founding the log or leading alone does not. A follower counts by the voters in its own log, which may be behind the leader's.
That is safe, since it commits only entries that it holds, and it holds every change of voters before those.

**Cost.** With five replicas, up to 12 more small messages for each sync. With three, none.

**Test.** `drills.leader-of-five-freezes`. `log.Search` checks the safety, with five replicas and with changing ones. The Promela models do not cover this rule.
