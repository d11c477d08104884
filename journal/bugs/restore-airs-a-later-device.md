# A restore aired a later device under an earlier one's route

**What happened.** A `"*"` source had one device when a backup was made. It was freed, and took another that sent to the same port. After the restore, routes to the first played the second.

**Cause.** A restore empties the registry until devices register again. With no sender registered for a port, the first to be heard plays, and binding the input afresh
had forgotten that this one was the second device's.

**Fix.** An input remembers the stream that each sender was admitted for. Only the registry can admit it for another.

That left a node that had restarted or handed over, so the node also keeps these in `senders/NODE`. A setting would not do, since the restore takes it back. Refusing every unregistered
sender after a restore would mute the right device for as long as it stays unregistered.

**Limits.** The file is written just after a sender is admitted, so that media never waits for the disk. A node that loses its disk, or is killed within that write, does not know.
Nor can it tell a later device that has since changed its SSRC or source port: that one is the first to be heard.

**Tests.** `nmos_node.RestoredDevice`, `RestoredAndRestarted` and `RestoredAndHandedOver`.
