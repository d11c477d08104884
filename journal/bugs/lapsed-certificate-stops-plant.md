# A plant with a lapsed certificate stopped 120 s after it started

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** It started and played. Then `up` exited with 1, "the plant did not start", and took every process with it.

**Cause.** Control connections ignore the dates, but `up` reads the status as a web client, which refused the certificate. So did a host that asks for
the plant's edition, and the processes' calls to each other.

**Fix.** Every web request that one of the plant's own processes makes to another ignores the dates too. The commands and other clients still refuse.

**Cost.** None.

**Test.** `Credentials.APlantStartsAndPlaysWithACertificateThatHasLapsed` in `launch_test`.
