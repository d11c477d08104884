# A restore aired a later device under an earlier one's route

**What happened.** A `"*"` source had one device when a backup was made. It was freed, and took another that sent to the same port. After the restore, routes to the first played the second.

**Cause.** A restore empties the registry until devices register again. With no sender registered for a port, the first to be heard plays, and binding the input afresh
had forgotten that this one was the second device's.

**Fix.** An input remembers the stream that each sender was admitted for. Only the registry can admit it for another.

That left a node that had restarted or handed over, so the node also keeps these in `senders/NODE`. A setting would not do, since the restore takes it back.

**That was a list of who must not play, and so was never complete.** A node could lose the file, and the later device could change its SSRC or source port. Now a restore or forced
recovery marks every stored input as `doubted`. There, being first counts for nothing: a sender plays if the node has it on record for that very stream, or once the registry shows it.
A lost file now costs a wait, and airs nothing wrong.

**The cost.** The right device is muted until it registers again, if it too has changed its SSRC or port. It then sends what the later one would, so no rule could play one and not the other.
An IS-04 device registers again at its next heartbeat.

**What stream tags do not replace.** The node stamps a tag on whatever its input admits, so a tag cannot tell who sent a packet. These three stay, by reading the code:

| Rule | Without it |
|---|---|
| An input closes a leg that another registered sender has taken | A device that reuses one socket and SSRC for its next sender is no stranger, and plays under the old tag. |
| A freed `"*"` source takes no device while it is routed | A level that its last device lacked has no tag, and a third party's receiver checks none. Both would get the next device. |
| A restored input says when it begins | A destination that stays on the spare is [marked for up to 2.3 s](../stream-tags.md#wrong-guesses). |

**Tests.** `nmos_node.RestoredDevice`, `RestoredAndRestarted`, `RestoredAndForgotten` and `RestoredAndHandedOver`.
