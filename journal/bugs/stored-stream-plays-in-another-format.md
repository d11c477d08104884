# A spare's stored stream played as noise in another format

Suspected by a model that tested the clients and had written none of them.

**How it showed.** A spare had a stream of two L24 channels. The plant was started on a file that gave it three L16 channels, and a take of it played that stream, whose packets have the same size.

**Cause.** Settings go by name, and an input did not say which format it was for. A restore can bring one back in the same way. `apply` was suspected too, but it replaces the source and clears its settings.

**Fix.** An input stores its format. One that does not fit its spare has no leg enabled, on the node and in the replicas' IS-04, until it is connected again. An input of 0.5.0 is judged by its SDP, and is trusted if it has none.

**Cost.** After the upgrade, each source with a `sender` stores its input once more, without a break. An undo of an earlier salvo then skips that source.

**Test.** `nmos_node.OtherFormat`.
