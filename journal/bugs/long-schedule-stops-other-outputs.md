# A long schedule, a flood or a lock stopped a node's other outputs

Found by two models that tested the takes and the record, and had written none of the code.

**How it showed.** With no fault, an output that no salvo named lost 8 s to a flood for 100 other monitors of its node, up to 34 frames to the loading
of 240 cues, and about 40 to a lock that cancelled 200.

**Cause.** Every replica pushed whole timelines for every entry. The node took them in on the thread that plays out, in time that was quadratic in a
timeline's length.

**Fix.** A push leaves out the takes that the node holds already, under a checksum. A node takes in a bounded amount between two rounds of playout,
and looks at a scheduled take only when its flows are to be fetched.

**Cost.** The protocol between processes changes. A node that cannot fill out a timeline asks for it whole, which costs it a round trip.

**Tests.** `registry.LongSchedule.*` and `registry.Abridged.*`.
