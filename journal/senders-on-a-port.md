# Who sends to a port is recorded, and not guessed

**Problem.** No RTP packet names its NMOS sender. A node let any number of `sender_id`s listen on one unicast port, and dealt out
the senders by who was heard first, who had paused, and whose numbers ran on. Each of four releases added cases, and
nine known issues of wrong media were left. One needed no fault: a guest that was taken off air and left sending played for good under the
next guest's id, as `live`. What each spare had learnt was thrown away when it was unbound, which is just when it was needed.

| Option | Trouble |
|---|---|
| more rules | two restarts at once bring the same packets whichever sender is which, so no rule can be right |
| refuse every second id on a port | one receiver could not go from guest to guest on its usual port, which is what most controllers do |
| mark while two senders are heard | a controller that starts the next sender before it moves the receiver would take the last off air |
| play nothing until the disk has the record | a full disk would mute every new stream |
| **refuse two at once, and record who has played** | a renamed sender is marked, and two senders of one host cannot share a port |

**What was built.**

- A connection is refused if another receiver keeps a spare that could hear the same packets under another id. The payload type counts, since
  it is in every packet, and picture and sound both default to port 5004. Receivers that move in the same request do not count.
- The node records each sender's port, payload type, host and SSRC with the id under which it played. That is the node's, not a spare's, and is on its disk and in a hand-over.
  A sender goes on record halfway through the input buffer, so a stray packet never does.
- A sender on record plays under that id and no other. One that is not may play unless its host is another id's on that port, or this id has come from another host.

The source port is left out of the record. With it in, a NAT's new mapping would be evidence of a new sender. The cost is that a device with a fixed
SSRC and a new id plays on that port only with no id, which `fabric why` says.

A connection with no id first cleared the port's record, so that a renamed sender could then take its new id. But a guest that was connected by its SDP alone, and left
sending, brings the same packets, and it aired as `live` under the next id. So "no id" is now recorded like an id, and nothing clears the record.

A guest that starts early, on a port that awaits one who has never sent, brings the packets that the awaited one would. Marking it would mark every first sender, so only a `source_ip` keeps it out.

A take can still bring back a resting spare whose port another id now has, without the refusal. The record then keeps the two apart.

**A last guest that restarts** off air brings a new SSRC, as the next guest would from that host. It first passed for the next one, and the promise was widened to allow that.
Now an address that has played under another id stays that id's. A stated `source_ip` was at first excepted, but it is no evidence, since the last guest has that address too.
Such a connection is refused, and `auto` passes over ports that have had another id. `GuestsInTurn` draws restarts, crashes and hand-overs.
The price is that one device's senders cannot take turns on a port, and that one which takes a new id as it boots needs a new port.

**What is left** cannot be told from a sound case by any packet, so it needs a refusal of that case too.

| Left | The sound case with the same packets | The refusal that would close it |
|---|---|---|
| an early guest, `SharedPort.KnownIssueAnEarly` | the first sender on any port | a `sender_id` with no `source_ip` on a unicast port. That is the form of every connection from an SDP with no source filter, so it is still accepted. The SDP's origin is no substitute: behind a NAT, or on a device with two networks, it is another address. |

**Senders' ports.** A port that a node chose at a stated host passed for a stated one from the next patch on, and other nodes never heard of it.
The connection now says `chose_port`. Such a port is kept while its sender is off, every node is told of it, and the registry refuses the loser of a race with 503.
