# Tests stamped their streams by the host's date

**What happened.** `nmos_node.Restarts` failed three times running on a very busy host. `fabric why` said that its locked input was stamped 30 ms ahead of plant time.

**Wrong guesses.** Load, and the new rules for steps. With 24 to 30 busy loops on the plant's three CPUs, none of seven runs showed it.

**Cause.** The host's date was being stepped. Each plant's `time-anchor` holds the date less the monotonic clock, and those of that hour rose by 92 ms in 18 s, by 57 ms in the next 16 s, and
later by 24 s. A plant rightly ignores such a step, but the test's sender followed it, and so was not locked. The failed runs were not kept, so this rests on those files and on a repeat with the test's date moved by 30 ms.

**Fix.** The tests of the node's NMOS take true time from the plant's anchor. The independent checker takes an anchor of its own as the plant starts. The tests of third-party takes time their devices' calls by the monotonic clock.
tests/e2e reads the date only to unwrap RTP timestamps, which bears a step of hours, and to give ffmpeg's two streams one origin.
