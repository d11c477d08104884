# A restore aired a spare's other stream

Found by a model that tested the clients and had written none of them.

**How it showed.** With no fault. A destination that a restore routed to a spare played 7 frames of the stream that the spare had until then. One that was to leave a spare played 23 frames of
the stream that the restore gave that spare, or else had 1.4 s of silence.

**Cause.** A restore changes inputs at once, and destinations follow by a put-back. That did not wait for a spare's last stream to pass, as takes do. And a node did not listen to the spare
that a put-back was going to, so the put-back waited a second for it.

**Fix.** A put-back to a restored spare waits for a link offset, in a salvo of its own. A restore dates the inputs that it changes, so takes wait too. A node listens to the spares that it is to be put back on.
While one of its destinations has yet to leave a spare, that has no stream. At first it kept its last, [which was wrong](take-after-restore-airs-a-held-stream.md).

**Set aside.** Keeping the last stream: those that arrive would play it. Timing the put-back from the restore: a node may hear of that much later.

**Cost.** Such a destination cuts about a link offset after the others. One that leaves a spare which gets another stream is marked until it cuts, and [so are those that stay on it](restore-silences-a-destination-that-stays.md).
Two that swap spares wait for each other, and are marked for about a second.

**What is left.** A spare's node cannot see that a destination of another node has yet to leave. Word of loans comes with its grants, after the restore's settings, so it would be too late.
The restore would have to hold inputs back until every node has cut, which a node that is away would put off for good. That was not built.

**Closed** by [recording the fact](../stream-tags.md).

**Tests.** `nmos_node.RestoredToSpare`, `RestoredFromSpare` and `RestoredElsewhere`.
