# A panel's press outlasts a lost quorum

Found by a model that tested panels and had written none of them.

**How it showed.** Both followers were frozen for 20 s, and a Videohub panel pressed at the leader 50 ms into that. The panel was sent the old route. The press aired when the followers woke, in three runs of three.
A press made 3 s into the freeze did not air.

**Cause.** The leader had stored the entry, so the request ended as `unknown`, and a stored entry acts once there is a quorum. An API client is told so, and can cancel. The panels' protocols have no such answer.

**Options.** The panel's connection could cancel after `unknown`, but the cancel races the take's new frame, and is lost with its replica.

**Fix.** The entry says that it is a press, and one that has missed is given no new frame once it is 5 s old. It fails, with that reason. A node that restarts before that verdict still starts on it.

**Test.** `Gallery.APressThatLostItsQuorumDoesNotAirLater`.
