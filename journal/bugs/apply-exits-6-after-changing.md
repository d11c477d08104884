# `apply` exited with 6, "nothing changed", after making its change

Found by a model that tested the clients and had written none of them, and by another that tested the operator's tools.

**How it showed.** The change removed the only replica that the command knew.

**Cause.** A failure of the wait that follows the change escaped. `drain` had the same mistake.

**Fix.** Once the change is accepted, any failure of the wait gives 8, or 5 for a drain. So does a replica that never reaches the edition.

**Cost.** None.

**Test.** `Commands` in `tests/app/launch/several_hosts.py`. No test shows the drain's case.
