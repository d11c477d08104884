# A request was taken up long after its sender had given up

Found by two models that tested the log and the console, and had written none of the code.

**How it showed.** After a power cut, a lock was made 11 s after its 504. A take that had waited in a frozen replica's socket cut 16 s after its press,
over a newer one.

**Cause.** A request's age was kept in plant time, and not at all while its replica did not know the time. Its 2.5 s began when a replica read it,
and began afresh behind a node.

**Fix.** The time begins when the kernel received the request. A change that is 2.5 s old when it is read gets 503. Each hop passes on what is left,
against the last ticket of the receiver's own steady clock, so no plant time is needed and a slow message only shortens it. A leader that does not know
the ticket asks for a heartbeat, which costs that request 100 ms. For delay in the network, a client may send `Fabric-Deadline`.
The console sends it with every change, for the instant at which it stops resending. The command line resets a connection that it gives up on, and
a change that is read from such a connection is not looked at.

**What failed.** The first fix reached locks, fires and undos, but not `POST /salvos`, which has a handler of its own. Its tests had called the
registry directly. The same handler also went on recording a lagging replica's unknown names.

**What is left.** A cancel, a drain, a plant change and an IS-05 activation get a fresh 2.5 s once they have passed the first check, so 5 s at most.
A body that is too large for the socket's buffer counted from its last bytes, which [has since been fixed](large-salvo-airs-after-a-404.md).

**Rejected.** Taking a closed connection for a client that has given up: scripts that pipe a request into `nc` close their side at once.

**Tests.** `registry.LateRequests.*`, `http.Server.DoesNotLookAtAChange*`, `editions.Lagging.ASalvoThatIsPastItsDeadline*` and `console.GivenUp`.
