# A forced recovery switches back a node that it did not hear

Found by a model that read the manual's limits, and shown by another. This is **open**.

**How it shows.** A node plays a take that the surviving replica missed, and is cut off during the recovery. On its return it cuts to the older route. The preview lists it as `not known`.

**Cause.** What nodes play is adopted only as the epoch begins.

**A fix, not yet tried.** Store which nodes were unheard, and adopt what each plays on its return, for destinations that nobody has taken since. That needs a new kind of log entry, and a check of capacity.

**Test.** `ForcedRecovery.KnownIssueANodeThatWasNotHeardIsSwitchedBack` is expected to fail.
