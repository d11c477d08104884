# A plane whose losses would be repaired counted as no protection

**How it showed.** In the remote match, ten of eleven destinations read `none`, the alarm value, though either link could be cut with no lost frame.
`why` advised a longer link offset, and said in its next line that the route had 250 ms and needed 127.

**Cause.** Any plane that kept losing packets was taken to fail. That rule is older than measured links.

| Option | Outcome |
|---|---|
| each plane repairs its own gaps, even those that the other has filled | Not built. It would be direct evidence, but adds traffic to a link in trouble, and seconds of success say little of an hour. |
| the registry raises the value | Not built. It knows the links, but not whether a leg loses more than they explain. |
| the node compares the offset with what that plane's loss needs | Chosen. |

**Fix.** A lossy plane carries a flow if the link offset is what [its path needs](../link-offset.md), no link of it is full, and the leg loses no more than its links explain.
For `both` it must also have time in hand for twice the longest gap that the leg has lately had, since bursts can be measured as single losses.

**Check.** Simulated pairs of 1 to 60 ms were drawn, with 0.1% to 10% loss, singly or in bursts, and any offset. Status was read 20 times, and then a router was killed for 60 s.

| Route | Runs that mostly read `both` | Of those, runs with a marked frame |
|---|---|---|
| one clock, first draw | 205 | 0 |
| one clock, fresh draw | 125 | 2 |
| two clocks, with repair counted | 89 | 39 |
| two clocks, as before | 15 | 10 |

The first version counted repair for two clocks too, and the third row ended that. A link also loses clock messages, which cannot be fetched again.

That left a false `none` for light loss. With graphics over the crowd's sound, the small match read `none` 75 times in 75, and lost no frame in 60 s on one link.
So repair now counts for two clocks if the path is measured to lose at most 0.25%, with no bursts. It gives only `single`, since bursts of 1 ms can be measured as single losses, and can mute.
The match then read `single` 55 times in 55. These are three simulated runs each, of 120 s on one plane:

| Loss | Readings of `none` in 360, before | After | Frames muted |
|---|---|---|---|
| 0.1%, singly | 93 | 0 | 0, 0, 0 |
| 0.2%, singly | not run | 43 | 0, 0, 0 |
| 0.1%, in bursts of 1 ms | 70 | 15 | 0, 8, 0 |
| 0.1%, in bursts of 5 ms | 58 | 58 | 0, 0, 8 |
| 0.3%, in bursts of 5 ms | 174 | 174 | 12, 4, 0 |
| 1%, singly | 346 | not run | 0, 4, 0 |

So `none` still errs toward alarm for single losses from about 0.2% to 1%.

The misses in the second and last rows of the first table are not from this rule: both of the former, and one of the latter, were run without it and gave the same figures.

**Tests.** `LossyPlane`, `RareBursts`, `PlaneTrustTest`, `DropRecord`.
