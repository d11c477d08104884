# A staged patch got 200 though it was not written

Found by a model that read the journal, and shown on real processes by one that tested NMOS and had written none of it.

**How it showed.** Writes to `DIR/staged` failed for a moment. The PATCH got 200. After a crash, a bare activation connected the earlier sender.

**Cause.** The error was only logged, and a stall of 2 s counted as success. A failed read of the file was logged too, and the next write then replaced all that it held.

**Fix.** The answer waits for the write, and the sender or receiver takes no other patch meanwhile. If the write fails, the values are taken back and the answer is 503.
If it has not ended in 10 s, the answer is 504. A file that cannot be read gives 503 until it can. Staged values, delays and admitted senders now share one writer, which tries again every 200 ms.

The wait was 2 s. It is longer because the write runs at low priority, and a busy host would otherwise turn good patches into 504.

**Cost.** A node with a failed disk cannot stage without activating. Two patches that overlap on one receiver get 423 for the second.

**Tests.** `nmos_node.StagedValues`.
