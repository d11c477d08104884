# Fallbacks, and alarms for content

## The problem

A model that tried 0.8.0 as a buyer would found no backup source or slate. A dead camera left its outputs black until someone took another, a black and silent one was `live`,
and an SRT output sent no pictures for the whole of an outage.

## Who decides

| Option | Why not |
|---|---|
| The registry takes the fallback | It needs the registry, which a station behind two dead lines has not got. It also takes a report and a commit: about 0.3 s. |
| A standing take on the timeline, which the node fires | Every rule of takes (locks, cancels, put-backs, undo, restarts) would need a case for it, and the return is a second take that nobody asked for. |
| **A changeover over the crosspoint** | The route never changes, so none of those rules is touched. |

Only the last was built. The list is in the plant file, so it is committed as an edition, judged as routes are, and known to a node that is cut off. The price is that only an admin can change it.
A verb of its own would let operators do so within their limits. It would need the list on the timeline, and in backups and recoveries.

**A take's frame always shows the take.** Otherwise the record could say `cut` of a source that never aired. It costs one marked frame when a take leaves a dead picture routed.
It also lets the judge read every frame of a fallback as a frame that the last seen route lost, so all its checks of cuts, status and the as-run log apply unchanged.
A take that changes nothing is the exception: automation repeats those, and each would flash black. It ends the fallback only if the source is there.

## Joined beforehand

A fallback that is joined only when it is needed costs no capacity. But it then comes a round trip and a link offset late, over a link that has just had trouble, and may be dead itself.
It must be reserved either way. So it is always joined, and a slate on the destination's own node costs no link anything.
Its reservations are kept apart from the takes', since admission counts on a take's freeing the flows that it replaces.

## When

- **Three frames, and not one.** The fallback is there for the very first lost frame. But then each stray loss would become 2 s of slate. In the drill the fourth frame is the fallback's.
- **A second rule for fitful sources.** One that loses two frames in three never loses three in a row.
- **The picture, by default.** The promise is to keep the picture where muting would do, so lost commentary must not bring up a slate unless the owner says so.
- **Better sources are watched only while they show life.** A local slate is ready before a far source, so the frame waits for that until it is due. If it did so for a dead one, every frame of a long outage would lose its 8 ms of slack.
- **The wait doubles**, as a route's damping does. Stray losses do not restart it, or a lossy line could never come back.

## What the judge asks

`needless_fallback`, `no_fallback`, `flapped` and `false_fallback`, with an excuse for each frame from every source before the one that plays. Four planted bugs show that it bites.
Six of the first 660 seeds with the feature in the draw failed:

| Seeds, after 210000000 | Cause |
|---|---|
| 2152 | A take that missed its frame left the route unchanged, which passed for a take of the same source and ended the wait. Fixed. |
| 2088, 2138, 2252 | The judge missed a restart whose first frame had routes, and so the second that a route is then given to come. It now allows that second, and no longer excuses a route that has never played. |
| 1146, 2289 | Two-clock sound stays muted for good. Both fail alike with their fallbacks taken out. Not traced; the first is a known issue. |

Of 300 more after those fixes, one failed: 3288, a take refused for a lock that a recovery had lost, which is a known kind. The judge cannot follow an edition that changes a destination's fallbacks.

## Content

It is measured at the source's node, since Larkspur has four times as many destinations as sources, and a source that nobody watches must raise its alarm too.
The test signal is left out: its content is known. So Larkspur makes no watch, and pays one branch for each run of sound and each frame.

| Measured on a shared Zen 5 | |
|---|---|
| `content_bench` at -O2, CPU time for a second of 1080p50 10-bit; of 16 channels of L24 (three runs) | 0.41 to 0.42 ms; 0.82 to 0.88 ms |
| Simulated `match-day`, 1 s at -O1, before and after: one pair, with a load average near 70 | 68.3 and 71.7 s of CPU |
| A profile of 10 s of the second: the changeover and the watch; the three functions that have their hooks, whole | no sample; 0.5% |

The pair differs by ten times what the profile allows, so it is most likely the machine's noise. It was not repeated on a calm one.

A whole picture's hash would find only an exact freeze, and misses one that is coded again upstream. Points with a leeway find both, but take a still graphic for a freeze, as any probe does.
Alarms take no fallback, since black and silence are often meant. They are not in the as-run log, and another region's destinations do not show them.

## An SRT output

A node's `black_frame` covers only one cause. The gateway now fills any gap, also while its node is down. It counts the gap in its own turns and not in time, or a stall of the gateway would put black over pictures that were waiting in its socket.

## An independent check

A model that wrote none of this ran real processes, in a build from before the release, and read each output's picture and sound from its RTP.

A dead camera cost 3 black frames, or 2 where sound counted. The right source played through a second failure, a lock, a breakaway, a disconnect, a forced and a failed take, a paused and a killed registry, a hand-over and an `apply` of another list.
Five failures 1.5 s apart made one changeover. Alarms named the right source for black, frozen and silent, also at 10 bits, and told -55 from -66 dBFS. Users' limits were not tried with fallbacks.

| Fault | Without the trigger |
|---|---|
| A take that ends a fallback is in the as-run log as from the dead source, and its `clear` line names that source as returning. | `from` is what played |
| A node that restarts on a dead source is black for 33 or 34 frames. | 5 frames |
| An SRT output lacks 5 pictures, and as much sound, as its node comes back. | No hole |
| A gateway returns after 10 s to a main feed with no sound track, from a backup with sound. It is silent and `live`. | Sound plays |

With real ffmpeg, a backup feed took over from a killed main, with pictures and with sound alone. A stopped caller cost another nothing, and a fourth of three was refused.
Fields kept their order from feeds with either field first, and from 50p, and 10-bit 4:2:2 came out as stated. Captions and splices were not tried.

That run shared four CPUs with two other plants. In it, a gateway changed to its backup and back within a second, with a black frame each way, and two interlaced outputs had a few black or repeated fields. Neither was traced.

## The rules in detail

A node that restarts is black until it has its routes. It then gives each a second and its link offset to come, unless the registry knows that the source has been dead for a second.
