# A salvo that required all went without one route

The seeded search found it, as `false_live`, in 5 seeds of 12,000.

A later take may go ahead of a route of an armed salvo. The salvo was logged as soon as its nodes were ready, with that route as `replaced`.
If a cancel or lock then stopped the later take, or it failed, neither played. The salvo had cut in part, and its record said that a later take had cut first.

| Option | Why, or why not |
|---|---|
| Refuse the cancel as too late | A lock must still stop the take, and it can still fail. |
| Put the route on its timeline ahead of the later take | Its frame would be before its salvo's, which no route's may be. |
| Wait for the later take's end | Chosen. It delays only a salvo that has been passed, by that take's time and up to 0.1 s to settle it. |

If the later take has not ended after 1.2 s, the salvo is rejected as for any node that is not ready.
The tests are `PassedAndStopped`, and the seeds 1799595580003939 and 1799595580002590.
