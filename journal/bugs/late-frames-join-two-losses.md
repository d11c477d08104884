# Late frames joined two losses into one outage

**How it showed.** On a very busy host the independent check found an output `live` though it had lost 1 frame, played 2, and lost 6 more. Reports of `live` while losing frames had been seen
before and never repeated. This time the record was kept. We cannot say that the earlier ones had the same cause.

**Cause.** A single outage does not make an output `degraded`, and late frames count as lost. The two frames between were whole but late, so the node saw one run of nine.

**Fix.** Whole frames part two losses, however late they are. A stall that is followed only by late frames is still one outage.

**Test.** `LostFrames.TwoLossesAreNotOneOutageBecauseTheFramesBetweenWereLate`.
