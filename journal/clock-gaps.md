# Long gaps, and first round trips on disk

## A gap proves nothing

**The problem.** After a gap in a link's messages, its confirmation was "thin", and played unless some special case objected. Each case was added for one
pattern of cuts and pauses, and the known issues said that only a blip of about 12 ms could get past them all. That was too kind. With a venue's
uplinks cut and one of its routers paused, blips of 40 and 80 ms misaligned 29 of 50 simulated runs. The blip cannot be seen, but the gap can.

| Option | Stalls of up to 24 ms, 5% of the time | Up to 60 ms | Blips of 40 ms and more |
|---|---|---|---|
| more special cases, as before | 4 of 36,004 frames muted | 11 | misalign |
| any gap of over 8 ms voids | 29% to 31% muted, in earlier trials | | muted |
| **a gap of over 40 ms voids** | the same 4 | 526, or 1.5% | muted |

The figures are from three simulated minutes of `drills/plants/two-venues.toml`, in which three of four routes have two clocks. The older rules stay, since
they catch many blips of 9 to 14 ms. What is left is [an assumption](unmeasurable.md).

**Wrong guesses.** The search found each of these, once it drew blips wholly inside cuts, pauses and reroutes.

- *A message on time either way is enough.* That mutes less, since a paused router finds all of its neighbour's messages waiting, and on time. But if the path has
  grown by just the step, they are on time through the blip. 2 of 2,000 seeds misaligned, so a gap in either direction counts (`drills.seed-7100007695`).
- *The messages will show the gap.* A router that wakes passes on waiting media as it reads the messages that waited with it, and the first 40 ms of those show nothing yet.
  5 of 5,000 seeds misaligned. It knows at once when it last sent, and now goes by that too (`seed-7200009593`).
- *Any two messages far apart are a gap.* On a link of 275 ms that had just been measured, the first message one way was compared with nothing the other way.
  That cost a plane its protection for seconds (`seed-7200024887`).
- A source with two links in one plane chose the one that had agreed last, even if that was just back from a gap. `TwoPlanes.TheRootCanStallForAnyTime` lost two frames.

**Cost.** A stamp says only how far a clock is confirmed, and cannot leave out a stretch. So the link stays void until the last destination has played the frames of the
gap, which also mutes a frame or two that were captured after it, and more at a destination whose link offset is shorter than the plant's longest.

**A link that is not yet measured** has no gap, and no evidence either. For about 0.6 s it leans on the other links that join its ends, and it stopped doing so only when they missed their root, after 0.2 s.
A blip inside a 100 ms cut of the other plane so misaligned 5 frames, in 4 of 6 timings that we tried. [It is now void](bugs/blip-beside-a-new-link.md).

## First round trips

**The problem.** A link that has grown one way is known to have done so only by its first round trip. Each end left that figure with its neighbours, with an age to
tell an old figure from a new one. When a whole site restarted, nobody had it, and sound played 50 us out as `proven`, for good. We had called that a limit, since no
message could tell. But the fact had been known, and was thrown away.

| Option | Outlasts | Cost |
|---|---|---|
| copies at neighbours | both ends restarting | 14 figures in some Syncs, ages, and rules for which is older |
| copies in the registry's log | any restart, unless the site is cut off, which was the failing case | entries for every link |
| **a file at each end** | any restart, and the loss of either end's disk | a write when a figure changes, at most twice a second |

The file is keyed by what the plant file says of the path, and not by ids, which a restart with another file changes. Each Sync still has the link's own figure, so an end
with no file takes the other's.

A restart used to be the way to have a recabled link measured afresh, so there is now `fabric measure`. It asks one end, which counts the request beside the figure. The higher count wins,
so the other end follows, even from an old disk. The request does not go through the log: a site that is cut off may need it, and the two ends are the only ones who use the answer.

## A removed link

Media leaves a removed link 0.2 s after the change in red, and 0.5 s after in blue. Its clock messages stopped at once, in both planes, so for that time nothing could confirm
two clocks: a frame or two were muted in 15 of 15 removals. The link now goes on as it was until the mesh closes it. A timer in the clock would have done too, but would have been a second copy of the mesh's times.
