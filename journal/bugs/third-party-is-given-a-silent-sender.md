# A third-party receiver was cut to a sender that sent nothing

Found by a model that tested the clients and connectors and had written none of them.

**Cause.** A controller had turned off the sender's legs. The take set only `master_enable`.

**Fix.** If every leg is off, the take turns them on.

**Test.** `Rules.test_a_sender_whose_legs_are_all_off_is_given_them` in `takes_end_to_end.py`.
