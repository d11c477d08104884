# A pipe joined the wrong ends

Both of these were found on real processes, before any release had pipes. Neither showed with `--no-shared-memory`.

| | A node on a removed node's `port` | A process in another time namespace |
|---|---|---|
| **How it showed** | Its output stayed `degraded`, and lost 43 frames in 10 s. | Its plane carried nothing, even after it was started again in the usual way. |
| **Cause** | An offer named a link by its two ports. The router's removed link had the same two and came first, so it took the pipe, and went on offering its own. | Batches are stamped by the monotonic clock, which was 1,000 s ahead there. A link keeps its order, so all that followed waited behind them. |
| **Fix** | An offer names the link's id, which is never used again. A removed link gives up its pipes at once, and empties by UDP. It used to keep them, and count in `fabric_pipes`. | The name of a process's door includes its time namespace, so such neighbours use UDP. To cap the stamps would have let media through, but given the clocks false times. |
| **Test** | `PipedRouters.ARemovedLinkGivesUpItsPipesAndTakesNoneOfANewcomerOnItsPorts` | `Bench.NoPipeJoinsProcessesWhoseMonotonicClocksMayDiffer` |
