# An all-or-nothing cue aired without a receiver that had left

A lead of a model that tested the connectors, shown on real processes by one that was fixing them.

**How it showed.** A third-party receiver unregistered seconds before such a cue. The plant's own takes cut, and its route failed a second later.

**Cause.** Only a device's refusal stopped a salvo. An end that was away was awaited until after the cut.

**Fix.** A receiver or third-party sender that is still away 0.5 s before the cut counts as a refusal. That is not so if the device may already hold the take, since it could then cut alone.

**Test.** `editions.DepartedReceiver.StopsASalvoThatRequiresAll`, in virtual time.
