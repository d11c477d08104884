# Steady locks kept all-or-nothing salvos from being recorded

Suspected by a model that read the code and had written none of it, and then shown in the simulator.

**How it showed.** While locks of an unrelated destination followed each other closely, such a salvo stayed `accepted` in the log, and on its
timelines.

**Cause.** Any lock on its way held up every salvo that a lock might withdraw whole.

**Fix.** It holds up only those that have a take for its destinations.

**Tests.** `registry.Ending.SteadyLocksElsewhere*`.
