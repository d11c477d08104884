# After a change of the plant, IS-04 listed enabled senders as not active

Found by a model that tested the NMOS connectors and had written none of them.

**How it showed.** It lasted up to 2 s, and `active` then returned under the same version.

**Cause.** The ledger forgets its senders whenever the plant is described, and they were put back only at the next look.

**Fix.** A sender that the ledger lacks is listed from its stored setting.

**Tests.** `Rules.test_an_enabled_sender_is_listed_as_active_from_the_first_query_on` in `tests/web/nmos_registry/takes_end_to_end.py`.
