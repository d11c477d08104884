# A recovery switched an output back, if the old disk had also missed a change

Found by the seeded search, in 4 of the first 200 seeds of its theme `recovery`.

**How it showed.** The only disk that was left lacked a take and then an `apply`. With two empty disks it formed a quorum. The take's node was not seen to
know more, so its output showed `pending` with no word of `fabric recover`. The recovery then cut it back to the old source, as its preview said.

**Cause.** A leader opens a [sitting](../gone-back.md) before anything else, so that lost revisions are not given out again unnoticed. But a leader that runs
another edition than its log's stores its catalog first. That entry had the lost take's revision, in the old sitting.

**Fix.** That entry opens a sitting too. Logs that are stored replay as before.

**Cost.** 16 bytes for each such entry.

**Test.** `drills.seed-1000002937`, and `drills.search-editions`.

**Wrong guess.** The comparison of nodes with the log in `adoption.cpp` was read first. It was right, given what it was told.
