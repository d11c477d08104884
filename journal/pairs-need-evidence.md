# A foreign stream plays beside another level only on evidence

Until 0.7.0 a pair played unless something showed it to be out of step, and some muting was done at the input, for every destination at once.
Both were [wrong in several ways](bugs/foreign-sound-plays-out-of-step.md). Now the destination decides, from the two stamps and the plant file
(`is_vouched_for`), and `sync_by_arrival` is off by default.

An `assumed` stamp has nine bits for a cohort. They now say one of four things:

| Cohort | Means |
|---|---|
| none | a plant's own flow, or a locked one, plays at its time of capture. Any other foreign stream has nothing to show |
| a family and a rank | as before, for open spares: equal ones of one node are in step |
| a delay | it plays so many whole frames after its timestamps, on TAI or on UTC. This holds across nodes |
| its own source | it is in step with that stream of its source, and no other |

**Why not sort every input into families?** That was the first plan. The sort compares each stream with every other, four times a second, on the media thread, and has
numbers for about 140 timings. A node may have thousands of fixed inputs, and a camera's own sound must not go silent because there are many. The last two kinds need no table, and cost one pass over a source.

**What it costs.** These played before, and are muted unless the source opts in:

- A sender with unrelated timestamps and no RTCP, and one with RTCP until its first reports: up to 5 s for ffmpeg, if the node starts after it.
- An unlocked stream beside a flow of the plant's own, and commentary that comes in as a source by itself, [unless it is stamped from the epoch](bugs/breakaway-in-step-is-muted.md).
- Some pairs that are in step, but cannot say so: an open spare beside a fixed input, and two fixed sources on a free-running clock.

**What was left.** A step of one stream that may be a correction still mutes the sound beside its picture until that stream restarts. A sender whose old timestamps were wrong,
and one whose new ones are, send the same packets at the same times.
