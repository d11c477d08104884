# One replica with the old file led the restarted plant

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** All hosts but one replica's were restarted with an edited link offset. That replica was elected, ignored every node, and no take
was accepted.

**Cause.** The connection's fingerprint covers only names, and log messages skipped the check of the catalog.

**Fix.** Every control message carries a tag of the sender's first file, and a replica takes nothing from another, heartbeats and log messages
included. A replica whose edition a forced recovery has replaced hands the lead on, and stores no catalog.

**Cost.** Nine bytes in each heartbeat, and nine more in each message of a changed plant.

**Test.** `Strangers.AReplicaFromAnotherFileTakesNoPartInTheLog` in `editions_test`.
