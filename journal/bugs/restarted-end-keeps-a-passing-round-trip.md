# Open: restarts can leave a link with the wrong first round trip

Found by the seeded search (seed 810008465), and by a model that tested the attempt below and had written none of it.

| How it shows | Cause |
|---|---|
| A link of 290 ms grows by 21 us each way for a second, and its far router restarts meanwhile. That plane's bound stays at 23 us for good. | The restarted end takes the first round trip from the other, which has moved it to the longer path. The other moves it back, but the figure is never taken again. |
| A venue's routers restart while its uplinks are rerouted, and the links return to their first path during a cut. Two-clock audio stays muted. | The same. The figure from before the reroute is never told. |
| A link grows by 100 us one way, and its ends restart within about its round trip and warm-up of each other, the inner first. Sound then plays 50 us out, as `proven`. | An end that has only been told the figure does not tell it back until it has measured. The second to restart takes the grown path for the first. |

**The attempt.** An end kept taking the other's figure until one of its own measurements had met it. That mended the first case. But it also took over a wrong figure, so the third case came in either order of restarts.
It was taken out again.

**Left to try.** To tell both figures, and to pass on one that has only been told. It must then say whose nanoseconds it is in, which differ by up to 12 us over a long link.

**Tests.** `drills.KnownIssue.seed-810008465`, `restart-in-a-reroute` and `ends-restart-in-turn` are expected to fail. `drills.ends-restart-outer-first` fails with the attempt.
