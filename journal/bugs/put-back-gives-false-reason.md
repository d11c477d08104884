# A put-back that never played gave a false reason

Suspected by a model that read the code and had written none of it, and then shown in the simulator.

**How it showed.** One that fell due at a dead node said that the node had restarted on a later take. There was none.

**Cause.** It was given the reason of an ordinary take.

**Fix.** It says that the node restarted on the right sources, or that it was not needed. It still has no levels: only the dead node knew which were
astray.

**Tests.** `registry.OnRecord.APutBackThatFallsDue*`.
