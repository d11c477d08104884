# A successor that was slow to get its memory was hung up on

Found by running `cli.HandOver` over and over on a full machine.

**How it showed.** `fabric restart` failed with "the running node does not answer, or is handing over to another". The node played on.

**Cause.** The successor connected to the node, then took 64 MiB for the relay, and only then spoke. The node waits 2 s for a caller to speak.

**Fix.** It takes the memory before it connects. That costs nothing.

**Test.** `test_a_successor_may_be_slow_to_get_its_memory` in `cli.HandOver`, which failed in the same words without the fix.
