# IS-04 subscribers heard nothing after a restore

Found by a model that tested the clients and connectors and had written none of the code.

**How it showed.** Their sockets stayed open, and no take or registration reached them until somebody made a query.

**Cause.** A restore empties the record of the plant's own resources, and a replica that had once written it did not write it again unasked.

**Fix.** It does so whenever the record is missing.

**Tests.** `nmos_registry.Api`.
