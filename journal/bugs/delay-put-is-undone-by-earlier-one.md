# An audio delay was undone by the one before it

Found by a model that tested the clients and had written none of them.

**How it showed.** Just after slow disk writes, a PUT got an earlier frame than the PUT that had been answered before it, and was lost.

**Cause.** The leader's margin had shrunk between the two, and a setting's values go by their instants.

**Fix.** A salvo that has only settings is not placed before a value of those settings that was asked for at once. Values say which they are, so a new leader knows too.

**Test.** `Settings.OneAtOnceFollowsAnEarlierOneWhoseFrameIsFurtherOff`.
