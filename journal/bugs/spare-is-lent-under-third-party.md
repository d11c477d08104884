# A spare input was given another stream while a third-party receiver played it

Found by a model that tested the clients and connectors and had written none of them.

**How it showed.** A locked third-party receiver played a spare. The plant's own destination left that spare, a controller connected another stream,
and the receiver's sound changed with no take.

**Cause.** Only timelines counted as uses of a spare, and a third party has none. A released `"*"` source and undo had the same gap.

**Fix.** A spare is lent while a registered receiver says that it has its sender, has a take waiting or under way for it, or was last routed to it
and has not said otherwise since. A receiver that leaves keeps it, with an alarm, until that is acknowledged. Undo skips a spare with another stream.

**Considered.** Counting an enabled sender as a use. The fabric enables a sender for a take and never disables it, so one take would have used the
spare up. A listener that is not registered therefore holds no spare.

**Cost.** One look-up for each spare in each grant, once any device has registered.

**Tests.** `nmos_registry.EndToEnd.Spares`, and `Orders.KeepASpare*`.
