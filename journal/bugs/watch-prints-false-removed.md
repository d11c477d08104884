# `watch` printed `removed` for destinations that were still there

Found by a model that tested the clients and had written none of the code.

**How it showed.** A stream broke just after `reset`, and the replica before it then resumed.

**Cause.** The last event's id outlived the reset.

**Fix.** A reset forgets it.

**Tests.** `cli.TrueAnswers.Scripted`.
