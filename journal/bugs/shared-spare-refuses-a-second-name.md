# A second receiver was refused a stream that the first had yet to play

**What happened.** Two receivers of a node asked for one SDP, and only one gave a `sender_id`. If the first was scheduled, or in the same bulk, the second got 500:
"has been given another stream since", or "another destination has just taken". 0.6.0 connected both. It was never released.

**Cause.** The node shares a spare by the legs alone, but a [stream's tag](../stream-tags.md) also covers the sender's id. Each activation made a tag from its own
parameters, unless the spare was already running.

**Fix.** Choosing a spare also chooses its input, and a claim on a spare holds that input. Whoever shares the spare takes the tag from there.
Leaving the id out of the tag would not do: one unicast port serves many senders in turn.

**Test.** `nmos_node.SharedSpare`.
