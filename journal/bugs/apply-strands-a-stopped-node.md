# `apply` removed the last link of a stopped node

Found by a model that tested the command line and had written none of it.

**How it showed.** `check` called the file an error, and `apply` enacted it. The node stayed stale when it was started, even after the good file had been applied again.

**Cause.** Only processes that were in touch had to stay so.

**Fix.** One that is out of touch must have a path once every fault is mended, and must keep a link that it knows, since it hears of the change by no other.

**Cost.** All of a stopped node's links cannot be replaced in one change.

**Test.** `StoppedNode.KeepsALinkByWhichToHearOfAChange`.
