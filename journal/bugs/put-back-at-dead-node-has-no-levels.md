# A put-back at a dead node had no levels

Found by a model while it fixed related faults, and then shown in the simulator.

**How it showed.** The as-run log had one line for it, with no level and no sources.

**Cause.** A put-back names no flows, and only the dead node knew which levels were astray.

**Fix.** One that is not known to have played lists every level, from an unknown source to the right one. Entries of earlier rules replay as before.

**Tests.** `registry.OnRecord.APutBackThatFallsDueAtADeadNodeHasItsLevels`.
