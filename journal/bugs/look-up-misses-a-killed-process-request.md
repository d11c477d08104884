# A look-up says "not on record" just after a process was killed, and the take then cuts

Suspected by a model that read the code, and shown by another in the simulator. It is open, and no fix was tried.

**How it shows.** A node passes a take on and is killed. The take is 0.5 s on its way, a look-up meanwhile says 404, and the take cuts.
The same happens at a replica that forwarded a take, was killed, and is back before the take arrives.

**Cause.** A replica withholds 404 for 2.5 s after another replica has hung up. It hears no node hang up, and forgets at a restart.

**What a fix needs.** Withholding 404 for a replica's first 2.5 s would mend the second case. The first needs word of a node's end.

**Tests.** `registry.LateRequests.KnownIssueNoLookUpMisses*`, expected to fail.
