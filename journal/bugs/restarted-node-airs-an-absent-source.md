# A node that restarts airs a cue whose source is absent

Found on real processes by a model that checked its record of requests against the promises, and had written none of the code.

**How it showed.** An unforced cue's source lost its signal, and the output's node was down for 3 s over the cue's frame. It started on black, and stayed so, though the old source was sound. The cue was `resumed`, and never failed.

**Cause.** `Crosspoint::starts_on` asks only whether the frame has come.

**Untried.** In a node's first push, mark an unforced take that is not known to have aired as closing, if its source is absent and the earlier one is present. The node then starts on it only if its own note says that it aired.
That is safe only if the replica was up at the take's frame, or has long been up. A node that has just started reports its own flows as absent, so those must not count.

**Test.** `registry.DeadNode.KnownIssueItsCueOfAnAbsentSourceFails`.
