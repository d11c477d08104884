# A device that answered in 0.8 s was recorded as `failed`, but cut

Found by a model that tested the NMOS connectors and had written none of them.

**How it showed.** The route failed with an alarm, and a retry made the device cut twice. By the code, a take that was on record as failed could still be
delivered, and of two takes on one frame the earlier aired for 35 ms.

**Cause.** Each call had a fixed 700 ms, and the outcome was not kept while it was being recorded.

**Fix.** A call may last until 1 s after the cut. With no answer, what the device has registered decides. An outcome is reached once, and a new leader reads it
from the salvo. Of two takes on one frame only the later is handed over.

**Tests.** `Calls.WaitForASlowDevice` in `orders_test.cpp`, and `Rules.test_of_two_takes_on_one_frame_only_the_later_is_handed_over` in
`tests/web/nmos_registry/takes_end_to_end.py`.
