# One replica's failure split a salvo

The seeded search found one case. The other was known from reading, and a model that had written none of the code showed it on real processes.

**How it showed.** The replica that was asked lost its way to the nodes, but not to the leader. The salvo's warm route cut, and its cold one missed.
In seed 121071396, the only follower near the leader died as it passed a salvo on.

**Cause.** A frame rested on one replica's hints. It also counted on the second soonest push, though the leader's own push waits for a follower.

**Fix.** A second replica repeats the hints of any salvo of several routes, and the frame allows for those with the typical margin. The entry's assured
time is the worst over each replica's failure, with the commit worked out again without it.

**Cost.** Each node gets two hints for such a salvo. Its frame can be later by the way between two replicas, or by the round trip to a far third one.

**Seed 121092920** split just after a partition on a long link, and passes now. Its frame is later, and no change was aimed at it.

**Tests.** `registry.LostHints.*`, `registry.Transit.BothOfTheSoonestPushesRestOnTheOneNearFollower`, and the drills `seed-121071396` and `seed-121092920`.
