# A node that had just restarted lost a sender's stored IS-05 parameters

Found by a model that tested the NMOS connectors and had written none of them.

**How it showed.** A PATCH with only `receiver_id` got 200, and left the sender off with default ports. A take to a third party enabled a running sender again
with defaults, and its listener got nothing more.

**Cause.** The node served its Connection API before it had its settings, and merged patches into made-up defaults.

**Fix.** Whatever shows or changes a connection needs the node to have the time and its stored settings. A read waits up to 2 s for that, and a change gets 503
at once. A replica's grant says if nothing is stored for the node.

**Cost.** A node that restarts while it is cut off answers 503 until it has contact.

**What failed first.** A node with no destinations at first took a second of silence to mean that it had no settings. That was a guess, and refused valid
patches for a second after `/readyz` said yes.

**Tests.** `Restarts.test_a_patch_builds_on_the_stored_parameters` in `tests/web/nmos_node/restarts.py`.
