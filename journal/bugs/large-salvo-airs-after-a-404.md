# A large salvo aired after a 404

Found by a model that checked a record of clients' requests, and had written none of the code.

**How it showed.** A salvo of 269 kB was sent to a frozen follower. A cancel and a look-up at the leader both got 404. The follower woke, and the salvo cut, 5.7 s after it was sent.

**Cause.** A request's age came from the kernel, which dates only a connection's last bytes. The end of a body that overfills the socket comes only once the process wakes.
Any later bytes on the connection made a small request look new too.

**Fix.** Each web server has a beat of 100 ms, and so knows when it was held up for 200 ms or more. A change that may have waited through such a time counts as having waited through all of it.

**Cost.** Ten wake-ups a second for each server. After a freeze of 2.5 s, every change that was waiting gets 503, even one that had only just come. So does a body of over 64 KiB that begins in the next second.

**Rejected.** Counting from the first bytes refuses a slow upload. Asking the kernel after the first read races with the bytes that this read lets in, and misses a freeze in the middle of a body.

**Pipelined changes.** One that is sent behind another request is not read until that one is answered. A look-up on another connection got 404 meanwhile, and the change then acted.
Refusing them all would refuse valid work. So a process's reports now say that it holds unread requests, and a 404 waits for those as for any other, up to 2.5 s.
For that to be enough, such a change must not look younger than it is. Its age counts from when its socket was last emptied, so a client that keeps a connection backed up for 2.5 s gets 503.

**Tests.** `http.Server.CountsAFreezeAgainstAChangeWhoseConnectionGotBytesLater`, `DoesNotCountASlowUploadAgainstAChange`, `*Pipelined*` and `http.HoldUps.*`.
The expected failure had a handler in place of the registry, which no fix in the registry could pass. `cli.Pipelining` has the same steps on a real plant.
