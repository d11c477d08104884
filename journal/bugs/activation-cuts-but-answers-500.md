# An immediate activation cut, but got 500

Found by a model that tested the NMOS connectors and had written none of them.

**How it showed.** After a lock had stopped a scheduled activation of that receiver, a new one cut and was answered "it did not take effect". `/active` showed
the stopped one.

**Cause.** The stopped activation's parameters stay stored while the rest of its bulk stands. They had the latest time, and were taken for the active ones.

**Fix.** Parameters count only once their destination has cut at or after their time. An activation that was seen in force is answered 200, even if another has
replaced it since.

**Tests.** `Receivers.test_an_activation_that_a_lock_stopped_does_not_hide_the_next` in `tests/web/nmos_node/connections.py`.
