# `export` kept a destination that played a spare's second sound

Found by a model that tested the clients and connectors and had written none of them.

**How it showed.** The sheet named `spare:audio2`. Put back later, it aired whatever stream that level had by then.

**Cause.** Cells were compared with the spares' bare names. **Fix.** They are compared with each level's full name too.

**Test.** `nmos_node.ExportedLevel`.
