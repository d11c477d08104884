# The event stream had no tick for 1.2 s as a replica lost its quorum

Found by a model that tested the clients and had written none of them.

**How it showed.** With the two other replicas frozen, one gap between ticks was longer than the second after which clients call the feed lost.

**Cause.** A status read checks its 600 ms of patience only between tries, and one try at the log lasts longer. The feed's period came on top.

**Fix.** The feed waits 600 ms for a quorum, and then ticks unconfirmed.

**Cost.** A quorum that takes longer than 600 ms to answer now gives unconfirmed ticks in place of late ones.

**Test.** `Events.ATickComesInTimeAsTheQuorumIsLost`.
