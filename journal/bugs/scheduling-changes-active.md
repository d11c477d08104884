# Scheduling an activation changed `/active`

Found by a model that tested the clients and had written none of them.

**How it showed.** A receiver played a foreign sender and then a camera, and an operator took the spare again. `/active` named the foreign sender. Once an activation was scheduled, it named the spare's own sender under the same version, and the replicas disagreed with the node.

**Cause.** An earlier activation counts again when its source plays again. But a new value dropped all the past ones except the last, though it had yet to cut.

**Fix.** From rules 4 a receiver keeps its last four values, whatever their times, and the node and the replicas count only the last two that have had their time. So what counts changes only with a cut, which changes the version.

**What it missed.** [Activations that failed](failed-activations-erase-connection.md) still pushed the older of those two out.

**Cost.** Up to two more stored values for each receiver.

**Test.** `nmos_node.Revived`.
