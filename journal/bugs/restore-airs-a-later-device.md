# A restore aired a later device under an earlier one's route

**What happened.** A `"*"` source had one device when a backup was made. It was freed, and took another that sent to the same port. After the restore, routes to the first played the second.

**Cause.** A restore empties the registry until devices register again. With no sender registered for a port, the first to be heard plays, and binding the input afresh
had forgotten that this one was the second device's.

**Fix.** An input remembers the stream that each sender was admitted for. Only the registry can admit it for another. A node that has restarted since does not know.

**Test.** `nmos_node.RestoredDevice`.
