# `apply` was accepted though `DIR/edition` had not been written

Found by a model that read the journal, and shown on a full disk by one that tested the store. Neither had written the code.

**How it showed.** `apply` exited with 0, and the file still lacked the edition long after space was freed. [A power cut](power-cut-after-apply-splits-plant.md) could then split the plant.

**Cause.** The answer waited for the write, but its error was only logged.

**Fix.** The answer is `unknown`, with the cause, since the entry is in the log. Every process tries the write again each second, and so does a resend.

**Test.** `Commands.test_a_change_is_not_accepted_while_its_edition_cannot_be_written` in `tests/app/launch/several_hosts.py`.
