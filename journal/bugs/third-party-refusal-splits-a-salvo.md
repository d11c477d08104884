# A third party's refusal does not stop a salvo that requires all

Found by a model that read the manual's limits, and shown by another. This is **open**.

**How it shows.** The device refuses its take a second ahead. That route is `failed`, with an alarm, and the salvo's other routes cut.

**Cause.** A device is asked 1 s before the cut, and a cancel of a third party's take must come 2 s ahead.

**A fix, not yet tried.** Ask earlier where the salvo is far enough ahead, and on a refusal cancel it and withdraw it from other devices. A device holds only one pending activation, and one that refuses at the last moment will always split a salvo.

**Test.** `test_known_issue_a_refusal_does_not_stop_a_salvo_that_requires_all` in `nmos_registry.EndToEnd.Waiting` is expected to fail.
