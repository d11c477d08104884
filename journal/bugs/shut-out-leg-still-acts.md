# A sender that should have been shut out could still act

Found by a model that tested the fixes and had written none of them.

| How it showed | Fix | Test, in `edge_test` |
|---|---|---|
| A step of its timestamps moved the sound that played, unmarked. | A leg that is shut out or on trial changes no timing. | `Legs.AStepOfOneThatIsShutOutMovesNothing` |
| A stray won a dead first leg once the sender had restarted on the second. | The first leg's sender is remembered through that start. | `Legs.AStrayOnADeadFirstLoses*` |
| A stray's data replaced the second leg's, since data is never compared. | Data with another SSRC is kept out while it is on trial, and `protection` is `single`. | `Data.OfAStrayOnTheFirstLeg*` |

**Still open.** Another sender whose timestamps are between an input buffer and a second from the first leg's is too far to be compared, and too near to be shut out. It plays once the first
stops, or at once from the first leg if it has the same SSRC. Shutting such a leg out would also bar a true leg that is merely slow, unless its content changes. It was not built.
`Legs.KnownIssueAnotherSenderOnTheSecondWithTimestampsNearbyPlaysOnceTheFirstStops` is expected to fail.
