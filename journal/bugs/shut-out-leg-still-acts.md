# A sender that should have been shut out could still act

Found by a model that tested the fixes and had written none of them.

| How it showed | Fix | Test, in `edge_test` |
|---|---|---|
| A step of its timestamps moved the sound that played, unmarked. | A leg that is shut out or on trial changes no timing. | `Legs.AStepOfOneThatIsShutOutMovesNothing` |
| A stray won a dead first leg once the sender had restarted on the second. | The first leg's sender is remembered through that start. | `Legs.AStrayOnADeadFirstLoses*` |
| A stray's data replaced the second leg's, since data is never compared. | Data with another SSRC is kept out while it is on trial, and `protection` is `single`. | `Data.OfAStrayOnTheFirstLeg*` |

**Timestamps between an input buffer and a second off.** Such a sender was too far to be compared, and too near to be shut out. It played once the first leg stopped, or at once if it was ahead and had
the same SSRC. Its timestamps alone do not part it from a true leg that is slow, but a slow leg brings the same content for the same timestamps. So legs are now compared over a second. Such a sender
joins, or plays after the first leg, only while the two agree. See `Legs.AnotherSenderOnTheSecondWithTimestampsNearby*`, `AStrayWithTheSendersSsrc*` and `ASecondThatIsOnlySlow*`.

**Cost.** A slow leg joins later, by its lag. Legs that are far apart are compared once in each such lag, so a stray with the sender's SSRC that joins in a shared silence is found only after three.
Data is still not compared.
