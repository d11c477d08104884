# An absent source stopped repair for every other route of its node

Found by a model that tested the media path and had written none of the code.

**How it showed.** With one source's node dead, an unrelated route on a link with 1% loss lost a fifth of its frames, with no end.

**Cause.** A silent feed is moved along so that its numbers can be unwrapped, and that made it look as if it flowed. A link offset of packets that
were never sent was then asked for, again and again, from one budget with no floor.

**Fix.** Only a stored packet shows that a flow flows. A flow that overspends owes the rest itself, and all that owe are paid alike (`RepairBudget`).

**What failed.** A test of a neighbour that loses half of its packets passed on the old code too, so it was dropped for the test of the budget itself.

**Tests.** `diagnosis.Repair.AnAbsentSourceCostsOtherRoutesNothingAndIsNotAskedForEver`, and `node.RepairBudget.*`.
