# One client's flood of salvos blacked out other outputs

Found on real processes by a model that tested the plant under load. Its first seconds are still **open**.

**How it showed.** A client fired large salvos without a pause, and outputs that nobody switched lost frames. In simulation, a plant that needs 0.23 CPUs is given 0.4.
At 20 changes a second every frame is clean. At 5,000, under 5% were, though half of the outputs never switch.

**Cause.** Nothing limited the work that takes make for nodes and routers. The overload then fed itself: starved replicas answered nothing, and each request that waited was forwarded
up to 80 times, with its hints and head starts.

**Fix.** `Floods` holds a flooding user to a trickle once any node or router is strained, and passes on none of theirs while another request waits.

**What failed.** A limit of 1,000 routes a second changed nothing, though the plant bears 1,200 if it has never fallen behind. Counting only a replica's own requests found the flood three times later, and left 32 to 36% clean.

**Result.** 65 to 76% clean over the drill's 5 s, in four seeds, with nearly all the loss in the first 2 s. On real processes, on a busy host, the bystanders lost 54% of their frames before and none after, in one run each.

**Cost.** Such a user gets 503 for most takes. Many users who each stay under the limit are not held.

**Tests.** `drills.runaway-client` and `registry.Floods.*`. `drills.KnownIssue.runaway-client` asks for no loss at the start, and is expected to fail.
