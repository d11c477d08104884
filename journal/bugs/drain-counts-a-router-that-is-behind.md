# `drain` counted a router that was on an old edition

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** Red could not take up a change that added a source. Blue was drained and stopped, and a scheduled take of that source failed.

**Cause.** A drain was judged as if every running router knew every flow.

**Fix.** A router reports how many flows it knows. A route with a later one must also have a path without that router.

**Rejected.** Counting such a router as down. That would refuse harmless drains, and could refuse the very change that goes back.

**Test.** `editions.RouterBehind.ADrainDoesNotLeaveAnAddedSourceToRoutersThatLackIt`.
