# `recover --dir` destroyed a fuller log on another host

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** With one replica a host, the command listed only its own, recovered there, and the fuller replica dropped a lock and a saved salvo.

**Cause.** `plant.json` lists one host's processes, and the replica did not object. The command also ranked a sound disk above a fuller log.

**Fix.** `/api/v1/admin/log` gives every replica's address, and the command asks them all. Replicas' heartbeats say where their logs end, and one that
hears of a fuller log refuses.

**Cost.** If the fullest log is on a full disk, the operator must free it or stop that replica.

**Test.** `ForcedRecovery.IsRefusedByAReplicaThatHearsOfAFullerLog` in `editions_test`, and `Commands` in `tests/app/launch/several_hosts.py`.
