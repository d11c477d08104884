# A snapshot over a slow link never ended

Found by a model that tested the log and had written none of it.

**How it showed.** With one replica's link held to 20 Mbit/s and its folder empty, the registry never came back from a power cut. One save of 900 KB
cost several elections.

**Cause.** Heartbeats queue behind a large message. The leader resigned before 1 MiB was through, and the next term began the snapshot again.

**Fix.** The leader gives notice of a message of over 16 KiB. The follower then goes on answering, and does not stand, for as long as the message
should take. The leader also keeps the entries that follow a snapshot in transit, up to 128 MiB, so that a follower need not chase one after another.
A follower waits longer before it forwards a large request again. The cost: if the leader freezes between a notice and its message to both
followers, failing over takes 0.8 ms longer for each kilobyte.

**Rejected.** Cutting messages into slices: where messages can be lost, one of hundreds of slices would nearly always be.

**Tests.** `log.SlowLink.*`.
