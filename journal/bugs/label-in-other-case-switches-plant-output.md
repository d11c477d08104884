# A third party listed as MON2 was a name for the plant's mon2

Found by a model that tested the clients and connectors and had written none of them.

**How it showed.** `take MON2` cut mon2, the receiver's exported row disconnected mon2's sound, and `lock MON2` locked mon2. In the other
direction, `take speaker CAM1` was rejected, `as-run` by a receiver's id missed takes made by label, and after a change of label a lock was listed under a name
that unlocked another receiver.

**Cause.** Requests match the plant's names in any case, while everything about third parties compared exactly.

**Fix.** A label is listed as a name only if a request with it would reach that receiver, by the look-up that requests use. Names on third-party routes match
in any case, an exact one first. Locks and the as-run log go by the receiver's present name.

**Cost.** Each replica indexes the plant's names once more, when a third party first needs them.

**Tests.** Those of labels, case and locks in `Names` in `tests/web/nmos_registry/takes_end_to_end.py`.
