# A source that moved to another node lost its audio delay

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** It was seen in the code, and then in a test. A restore also put the delay on the old node, where it did nothing.

**Cause.** Settings are stored by node, and a delay was kept only while its source stayed on the same one.

**Fix.** A change or a restart moves the delay with the source, and a restore gives it to the node that has the source now. Entries of earlier
releases replay as before.

**Cost.** None.

**Test.** `NodeSettings.AnAudioDelayFollowsItsSourceToAnotherNode` in `editions_test`.
