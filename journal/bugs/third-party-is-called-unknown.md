# `why` and `save` called a listed third-party receiver unknown

Seen by a model that tested the connectors and had written none of them.

**How it showed.** `fabric why speaker` and `fabric save NAME --current speaker` said that there was no such destination, while `status` listed it.
`save --current` left such receivers out without a word.

**Cause.** Both looked only in the plant file.

**Fix.** `why` answers `unverified`, with the receiver's alarm. `save` gives the true reason for refusing one, and names those that it leaves out.

**Tests.** `Names.test_why_explains_one_and_its_alarm` and `test_a_save_says_that_it_cannot_hold_one` in `takes_end_to_end.py`.
