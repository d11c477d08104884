# A plane that could not carry the route was shown as protection

Found by a model that tested the clocks on real processes and had written none of them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `both` between the outages of a flapping plane. | The last loss was kept with the flow's path, and went with it. | It is kept for the source's node and the plane. | `PlaneTrustTest.LossesCountTogether` |
| `both` with 100 us in one way of blue, which muted once red died. | Blue's router took red's time from a node, and offered it back. | Adverts also sum each plane's own links, which makes them 8 bytes longer. | `LonePlane.NorIsOneWhoseRouterTakes` |
| `both`, and black after 80 s on blue alone. | Each plane was judged by the leans of the better. | Each is judged by its own links. | `RealLinks.APlaneByWhichTheClocks` |
| `why` was silent, or blamed packets, when a plane could not prove two clocks. | It read the node's verdict, and status made its own. | Both ask `would_mute_alone`. | `LonePlane.WhyNames` |
| `both` between losses that came less often than every 3 s. | Doubt always ended after 3 s. | After three brief losses it lasts for twice the wait between them. | `PlaneTrustTest.APlaneIsDoubtedBetween` |
| `both` while jitter in both planes muted the sound. | Only levels that played were asked for their confirmation. | A route that is muted for its clocks is `single` at best. | `drills.jitter-in-both-planes` |
| `both` and `degraded`, while 8 to 12 us of jitter muted some frames. | Only the latest frame was asked. | So is the cause of `degraded`. | `drills.slight-jitter-in-both-planes` |
| `both` between bursts of 50 ms. | Only losses of up to 25 ms made a habit, to tell them from outages. | Those of up to 100 ms do, unless the path changed. | `PlaneTrustTest.APlaneIsDoubtedBetweenRareBursts` |
| `both` between irregular losses. | One short wait cut the doubt back to 3 s. | The two longest waits decide, and no loss shortens a doubt. | `PlaneTrustTest.APlaneIsDoubtedBetweenIrregular` |
| `both` between longer outages that kept coming. | Only brief losses made a habit. | So does a fifth outage running, each 3 to 10 s after the last. | `PlaneTrustTest.APlaneThatKeepsFailing` |
| After the plant's time went back an hour, a running flow's losses were not counted. | Each seemed to be [the hole behind a join](rejoin-counts-as-loss.md), which now lay in the future. | The times of joins and moves go back too. | `SetBack.APlanesLossesStillCount` |

**What failed.** We first doubted a plane until its next loss of any length was overdue. One whose routers had failed three times then took over 5 s to count again, which `drills.router-loss` forbids.
We then counted every loss that left the path unchanged. `drills.venue-blips-cut-off` has three cuts of 150 ms, and failed alike: until the next is overdue, a fault that
has ended looks the same as one that has not. So losses of over 100 ms count for 3 s only, until the fifth, or if they are over 10 s apart. So do brief ones over 30 s apart (`PlaneTrustTest.KnownIssue`). We also counted spells of loss as one, and a link that was congested every few seconds then stayed `single` long after.
So did one with frequent short cuts, while one long wait between them was enough. Two waits must now be over 3 s.

**Cost.** A plane that is mended after five such outages is doubted for up to 20 s. The judge allows 5 s, and was left so (`drills.KnownIssue.mended-plane-stays-doubted`). No rule can meet both demands, since the two planes differ only in what is still to come.

**Open.** `why --at` does not know of a plane's bounds in the past.
