# A receiver that was relabelled in another case no longer answered to its old spelling

Found by a model that tested the clients and connectors and had written none of them.

**Cause.** [A former label](absent-label-matches-another-case.md) barred every match in another case, even of its own bearer.

**Fix.** The ledger also remembers who bore it.

**Cost.** Eight more bytes a former label. Labels that changed under 0.6.0 stay barred.

**Test.** `nmos_registry.Orders.GoToAReceiverByItsOwnFormerSpelling`.

**What failed first.** Any former bearer answered, even after another device had borne the label and left. Now only the last does.
