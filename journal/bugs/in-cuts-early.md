# `--in` went on air early when the answer was slow

Found by a model that tested the fix of [a late `--in`](in-is-late-behind-frozen-replica.md) and had written none of the code.

**How it showed.** With the quorum away for 4.5 s, `--in 10` cut after 6 s. With replicas 40 ms away it was 0.16 s early.

**Cause.** The time was taken to be of the answer, but a replica dates a reading when it takes it up, and then waits to confirm it.

**Fix.** It counts from the asking. That is too late if the request waited in a socket, so an answer that took over 20 ms is checked by a second, and
the earlier result holds. A replica that does not know the time, and says 0, is asked again.

**Tests.** `cli.TrueAnswers.Scripted`.
