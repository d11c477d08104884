# An SDP that had not been read was taken for a verdict

Found by a model that tested NMOS and had written none of it.

| How it showed | Cause |
|---|---|
| A source stayed silent for 62 s beside 60 unrelated senders. | An SDP that was being fetched counted as a rival, and the search stopped there. So one was read each second. |
| After a hand-over, another registered device aired under the source's name. | To save fetches, senders that were there at the node's first scan were never read. |
| Beside a device that hung, a `"*"` source never took a healthy one. | The same failed senders got all 32 fetches in every round. |

**Fix.** A verdict follows from the SDP of every active sender. Until all have been tried it is `unread`, which holds a newcomer back and stops nothing.
Each device has its own queue, with eight fetches at once. If one gets no answer, the rest of that queue counts as failed too, and is tried again later. The note of which senders were recent is gone.

**Cost.** A node with `sender` sources reads every active sender's SDP once for each version. A rival whose SDP cannot be read is not seen.

**Tests.** `nmos_node.Crowded`, `RivalAfterCrash`.

**What the fix broke.** A model that tested it found two things. A failed fetch rested for 10 s, so one dropped request let a rival air. It now rests only after 30 failures (`nmos_node.SlowRival`).
And a restarted sender waited for every SDP of a slow gateway, 16 s in all. After 2.2 s it now plays as if no replica had answered, so that a rival's SDP can still stop it (`SenderCheck.WaitsForOther*`).
