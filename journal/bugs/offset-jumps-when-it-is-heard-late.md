# A link offset jumps when its change is heard late (open)

**How it shows.** In the seeded search, as `late` frames in about 1 seed of 350, and as `mislabelled` ones in about 1 of 1,200.

**Cause.** A change names its first frame, 2 s ahead, when it is proposed. A node that hears of it later keeps the old offset until then, and jumps.

- If the node was cut off from the registry, the judge knows of the change and the node does not, so the frames are `late`. The manual allows this, but the judge lets no fault of control alone cost a frame.
- If the entry took over 2 s to store, the node hears before the judge's next question, so up to 0.2 s of frames are `mislabelled`. By the code, they bear the times that the change gives.

**What would mend it.** The frame could be named by a second entry, once every node concerned has said that it holds the first, as for an armed salvo. That was not tried, and the judge was left as strict as it was.

**Tests.** `drills.KnownIssue.seed-2100000001435` and `seed-2100000020264`.
