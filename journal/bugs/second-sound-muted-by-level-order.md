# A foreign sound was muted beside another that had no picture

Found on real processes by a model that tested the last fixes and had written none of them.

**How it showed.** A desk played sound B, and on a later level sound A, which had a picture elsewhere. With no spare free, A stayed muted at the desk. In the other order both played.

**Cause.** Only later levels were moved, to the first level's leader, and A could not leave its picture.

**Fix.** Last of all, a level that has no picture goes to that of another level of its route.

**Cost.** B may move, which marks a frame wherever it plays.

**Test.** `test_sound_plays_beside_other_sound_that_has_a_picture_elsewhere` in `nmos_node.Pairs`.
