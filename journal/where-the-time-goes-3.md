# Where the time goes, with twins

## The question

[Twins](twins.md) and [a shorter margin for picks](picking.md#cutting-the-margin) were measured only in simulation, which does not reproduce the real machines' 82 ms from the last node's being ready to the cut.
On separate machines, do twins take the starved ones out of a salvo's tail, what do they cost, and does the shorter margin fail more salvos? One machine has no separate hosts' stalls, so it cannot say.
