# A cancel just after a salvo is too late for a slow node's take (open)

Found by a model that tested the core and had written none of it.

**How it shows.** Control to one node is 300 ms late, so its take is given a frame 0.3 s off. A cancel that follows the salvo's answer gets 409, and the take cuts.

**Cause.** The take has the first frame that its entry can reach. The cancel goes the same way, so it too needs 0.3 s, and has only what is left of one frame to spare.

**What was tried.** The leader withdrew every such take, without asking whether that could arrive in time. Of 20 cancels at each gap, in the simulator:

| Sent after the answer by | Stopped, as it is | Stopped, if always withdrawn | Then cut and were put back |
|---|---|---|---|
| 0 ms | 9 | 10 | 10 |
| 5 ms | 4 | 4 | 16 |
| 10, 20 or 50 ms | 0 | 0 | 20 |

So the leader already stops nearly all that can be stopped, and trying harder puts two cuts on air in place of one. Only a later frame for every such take would leave
time, and a cancel a little later would meet the same limit.

**Tests.** `registry.SlowNodeCancel.KnownIssueStopsATakeThatIsAsFarOffAsItsNodeIsLate` is expected to fail. `ThatIsTooLateSaysSoAndLeavesTheTakeOnAir` checks the answer.
