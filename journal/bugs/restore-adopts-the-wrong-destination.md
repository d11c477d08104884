# After a restore, a returning node kept the wrong destination

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** An `apply` had added a destination above the others. The replicas' host was rebuilt, and a backup restored while the nodes were away.
On their return a restored destination kept its old route, and the one that was to be left was switched.

**Cause.** The restore noted by id which destinations it had left. The replica then took up the nodes' edition, whose ids differ, and did not translate the note.

**Fix.** A new catalog translates it, as it does the timelines and the history. No released log has such a note.

**Test.** `Stored.WhatARestoreLeftToAdoptFollowsItsDestinationsToNewIds`. It failed without the fix.
