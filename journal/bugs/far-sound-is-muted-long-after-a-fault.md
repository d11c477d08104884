# Noise on a very long link passes for a step (open)

Found by the seeded search, as seed 77200000043. A model traced it with every late message and testimony printed.

| Seed of that drill | How it shows |
|---|---|
| 347 | An output in the far venue is muted for ten frames (0.33 s), 8 s after the last fault, which has no part in it. |
| 908 | Two outputs that showed `both` are muted for two frames, while the blue uplink of the near venue is cut. The judge calls that `false_protection`. |

**Cause.** The far venue's router testifies to a slip on its link of 261 ms: of 17.5 us in blue, and of 31 us in red. In the second, two messages in a row were 33 and 31 us late by noise, as they would be in a short step.
The outward messages from that time would clear it, but word of them takes a round trip, and the frames are due sooner.

In the second, the slipped red link and the cut blue one also divide the clocks in two, so a step of either half would fit. The link between the core routers does join the halves, but it carries no media, and so is not crossed often enough to vouch for them.

**No fix was kept or built.** To overlook such a pair [once let a 9 ms blip play misaligned](two-clock-audio-muted-by-noise.md). To cross more links at every beat would mend only the second, and the clocks are already [over their budget](../every-beat.md).
`both` cannot foresee one pair of late messages.

**Is it new?** Seeds 347, 440 and 908 pass on b2d49fba, whose noise differs. That does not show whether it has the bug.

**Tests.** `drills.far-noise-after-a-fault` showed it with seed 347, and `drills.noise-beside-a-cut` with seed 908. Their noise has since moved, and 200 and 1,000 seeds of them do not show it. No cause was removed. The seed as it was found passes by chance since links are crossed at every beat, and is `drills.seed-77200000043`.
