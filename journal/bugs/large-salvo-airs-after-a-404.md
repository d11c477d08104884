# A large salvo aired after a 404

Found by a model that checked a record of clients' requests, and had written none of the code. Part of it is **open**.

**How it showed.** A salvo of 269 kB was sent to a frozen follower. A cancel and a look-up at the leader both got 404. The follower woke, and the salvo cut, 5.7 s after it was sent.

**Cause.** A request's age came from the kernel, which dates only a connection's last bytes. The end of a body that overfills the socket comes only once the process wakes.
Any later bytes on the connection made a small request look new too.

**Fix.** Each web server has a beat of 100 ms, and so knows when it was held up for 200 ms or more. A change that may have waited through such a time counts as having waited through all of it.

**Cost.** Ten wake-ups a second for each server. After a freeze of 2.5 s, every change that was waiting gets 503, even one that had only just come. So does a body of over 64 KiB that begins in the next second.

**Rejected.** Counting from the first bytes refuses a slow upload. Asking the kernel after the first read races with the bytes that this read lets in, and misses a freeze in the middle of a body.

**What is left.** A change that is pipelined behind another request is not read until that one is answered. A look-up on another connection can get 404 meanwhile, and the change then acts if it is under 2.5 s old.
Refusing pipelined changes would refuse valid work. The cure is for a process to tell the replicas that it holds unread requests, which was not tried.

**Tests.** `http.Server.CountsAFreezeAgainstAChangeWhoseConnectionGotBytesLater`, `DoesNotCountASlowUploadAgainstAChange` and `http.HoldUps.*`.
`http.Server.KnownIssueAPipelinedChangeActsAfterA404` is expected to fail. It has the real server, but a handler in place of the registry.
