# Where the time goes, with picked frames

## The question

[Picking the frame late](picking.md), [encrypted links](venues.md) and [shedding outputs](shedding-outputs.md) were built in simulation and on one host.
Between real machines, how much of [the 103 ms after the last node is ready](where-the-time-goes.md#phases) is left, is every answer still right, and what does the cipher cost?
One machine cannot say: it has no tunnels, no separate hosts' stalls, and no encrypted links.
