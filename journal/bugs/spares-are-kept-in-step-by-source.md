# Spare inputs were kept in step by their source, and not by their use

Found by a model that tested the connectors and had written none of them.

**How it showed.** Picture and sound of one sender, connected by two PATCHes, played 39 to 119 ms apart, unmarked. One receiver's picture could move or mute
another's sound.

**Cause.** Only the levels of one source were lined up. Two PATCHes chose two sources, while unrelated streams could share one.

**Fix.** A spare follows the picture that a destination plays it with, whichever source has that. Sound that others play without that picture is taken in again
on a free spare.

**Cost.** Sound that is playing loses a frame or more when it is given a picture whose timestamps say that it must move. Sound that is shared before its picture
is connected, or for lack of a free spare, moves for all who play it.

**What failed first.** Choosing the spare beside the picture's is not enough: a change of sound needs a second spare while the first still plays.

**Tests.** `Pairs` in `tests/web/nmos_node/pairs.py`.

**Shared sound and a late picture.** If that picture was too late for the buffer, the shared sound was muted for all. Now the sound stays where it is, and the picture
is held back, so only the destination that has both is marked. `SharedSound.*` in `edge_test` and `Pairs.test_a_late_picture_leaves_*` show it. At first a take of sound that was already muted,
even one scheduled for later, blacked out its picture. Only routes that play count now, and such sound stays muted.

**If others play that picture too.** The sound was still muted for all, since the source could only withhold a stream from everyone. Now both stay where they are, and
[their cohorts](spares-taken-at-once-start-out-of-step.md) mark the sound only where both are played. See `Pairs.test_a_late_picture_that_is_shared_too_*` and `SharedSound.AndASharedPicture*`.
