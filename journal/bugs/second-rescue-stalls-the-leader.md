# A second rescue salvo stalled the leader

Found by a model that tested the fixes of admission and had written none of the code.

**How it showed.** A node with two sources died, and two salvos 20 ms apart moved 500 outputs each to one backup. Planning the second took 0.3 s, and
another replica was elected.

**Cause.** Each route was checked against every flow that an unfinished swap lets go of, by changing the accounts and changing them back.

**Fix.** That is done once in a salvo for each node and set of flows. A salvo of many different sources that swaps under way also take is still slow.

**Tests.** None in the project: the tester's script times real processes.
