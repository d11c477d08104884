# A take of an added source hung, and wedged a node that was on the older edition

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** A node could not take a change up. A take of a source that the change had added was accepted, and neither cut nor failed. Later
takes to that node hung too.

**Cause.** The node dropped every push from the first timeline that named an id which it lacked, and each later push held that timeline again. An
added destination's first route did the same.

**Fix.** The node sets such a timeline aside, goes on with the rest, and says so in its reports, so that its silence is not read as a cut. It asks for
them again with the next edition. Once a node has lagged for 2 s, the registry rejects takes that it could not read, and fails those that are in the
way of an overdue one.

**Cost.** A few bytes in each node's report. A good take behind an unreadable one on the same destination cuts up to 2 s late.

**Test.** `NodeBehind.*` in `editions_test`.
