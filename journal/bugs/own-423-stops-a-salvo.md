# The fabric's own 423 stopped a salvo that requires all

Found by a model that tested the clients and had written none of them.

**How it showed.** A salvo took one source to two third-party receivers, with the source's node 250 ms away. It was stopped as refused.

**Cause.** [An earlier fix](third-party-refusal-splits-a-salvo.md) made a lasting 423 from the source's node count as a refusal. The call for one receiver was enabling the sender, and the other's got 423 for over 0.5 s.

**Fix.** The node's "another change is on its way" is repeated, and is no refusal. Its 423 for a scheduled activation still is one.

**Test.** `OwnSender.RefusesATakeWithA423UnlessItIsOnlyBusy`.
