# `/active` showed an old activation's mode

Suspected by a model that tested the clients and had written none of them.

**How it showed.** A scheduled activation took a source. One salvo left it and another went back. `/active` then gave the salvo's time with the old activation's mode and requested time.

**Cause.** An activation counts again whenever its destination plays what it asked for, so that an undo brings back its parameters. Its mode came back with them.

**Fix.** If the take that cut was another salvo's, it shows as immediate.

**Limits.** A node that restarts no longer has that take, and shows the old activation whole, with its own time ([an open bug](activation-time-changes-at-a-restart.md)).

**Not a bug.** The same tester saw that a sender's SDP lists a leg that is disabled. IS-05 has no way to mark one there, and its test suite requires a media section for each leg.

**Test.** `test_a_salvo_that_goes_back_to_a_scheduled_activations_source_shows_as_immediate` in `nmos_node.Receivers`.
