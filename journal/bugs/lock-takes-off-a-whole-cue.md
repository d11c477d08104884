# A lock took an all-or-nothing cue off air

Found on real processes by a model that tested takes, and had written none of the code.

**How it showed.** A cue of two outputs cut while the registry was down, and aired for 2 s. Its node then lost power. The replicas came back, and one output was locked, or the cue cancelled. The node started on the earlier sources.

**Cause.** A stopped take waits for a silent node that may have cut it. One of an all-or-nothing salvo never did, lest the rest should go on without it.

**Fix.** It waits too, while every part is due and none is heard to miss or cut. Meanwhile a node that starts is told that every part is being stopped, so it starts only on those that [it had aired](../noting-aired-takes.md).

**Cost.** The lock's or cancel's answer stays in doubt until one of the nodes is back.

**What the fix showed.** That answer was held for 2.5 s, as it already was for a single take, so `fabric lock` said that no replica answered. It now comes after 0.75 s.

**Tests.** `registry.With/WholeCueInPowerCut.*`.
