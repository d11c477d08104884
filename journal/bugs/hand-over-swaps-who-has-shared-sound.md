# A hand-over gave shared sound to the other picture

Found by a model that tested the fixes and had written none of them.

**How it showed.** One sound played with two foreign pictures, and was rightly marked beside the second. After a hand-over it was marked beside the first, and played 28 ms out, unmarked, beside the second.
The fix that marks such sound made this.

**Cause.** The successor was given each stream's place but not its leader. It chose one by the order of destinations, and streams that are placed together count as in step.

**Fix.** The inputs alone remember the leaders, and hand them over with the places. A node that crashes places everything afresh, so the sound may then go to the other picture, rightly marked beside the first.

**Test.** `Pairs.test_a_hand_over_leaves_shared_sound_*` in `nmos_node`.
