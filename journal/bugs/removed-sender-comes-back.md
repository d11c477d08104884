# A source that was added again started its old stream

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** It had been removed with `--force`. On its return it sent IS-05 media unasked, with its old audio delay.

**Cause.** Settings go by name, and were never removed. By a reading of the code, a restart with another file kept the drains of removed processes
too.

**Fix.** A change or a restart clears the settings of what it adds or removes, and those drains. New entries carry a flag for this, so old logs replay
as they did.

**Cost.** A source or destination that is left out of one restart's file loses its settings, as it does its routes.

**Test.** `NodeSettings.ASourceThatIsAddedAgainHasNoneOfItsOldSettings` and `OtherFile.WhatComesBackHasNeitherItsDrainNorItsSettings` in
`editions_test`.

**What went wrong on the way.** The cleared setting may reach the node before the edition does, which turns that sender's IS-04 version back. The node
then registered afresh with an outside registry, and forgot what it had yet to delete, so `editions.EndToEnd.Nmos` failed now and then. It now deletes
and posts only that resource (`nmos_node.VersionGoesBack`).
