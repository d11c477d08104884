# Two kinds of read queued without limit, and held up takes

Found by two models, one testing the clients and one the store.

**How it showed.** 500 of `GET /nodes/red/drain` stopped a replica's events for 10 s, and then its takes. As-run questions from a client that had gone were answered for minutes, and held all its address's connections.

**Cause.** Both passed by the server's limit of 256 queries or 1 s. Drains were judged on the thread of events and saves, and as-run questions had a queue of their own.

**Fix.** That limit is now `QueryQueue`, which the as-run thread uses too. A drain that is only asked about is judged among the other queries.

**Cost.** A question that waits a second behind a long one gets 503, and the command asks again.

**Tests.** `http.QueryQueue.*`, `http.Server.RefusesAQueryThatFindsTheQueueFull` and `diagnosis.QueryLimit.*`.

**A wrong test.** The first test sent bursts of 500 questions to a real replica until one was refused. It needed the client to be faster than the replica.
It passed where it was written, and on another machine it met no refusal in a minute, in both builds. The tests above hold the answering thread still, so no speed matters.
