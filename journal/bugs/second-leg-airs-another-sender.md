# A second leg that was patched to another sender aired that sender

Found by a model that tested the connectors and had written none of them.

**How it showed.** It played if it came first, or once the first leg had stopped.

**Cause.** Legs were compared only where both brought the same timestamp. A sender with unrelated ones never joined, and so was never known to differ. Whoever
came first kept the stream.

**Fix.** The first leg takes the stream from a sender on the second that it cannot join. A sender that is heard on the second leg beside the first's, with
timestamps a second or more apart, is shut out even after the first has stopped.

**Cost.** If the first leg has never delivered, nothing shows that the second is wrong, and it plays.

**Tests.** `Legs.TheSecondNeverPlaysAnotherSenderWhicheverCameFirst` in `edge_test`.
