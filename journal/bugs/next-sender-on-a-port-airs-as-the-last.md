# The next sender on a port aired as the last

Found on real processes by a model that tested the connectors, and had written none of them.

**How it showed.** A receiver was connected to sender B on the unicast port where it played A. It got 200 and `/active` named B, but A played. When A stopped, B aired at every other destination of A.

**Cause.** Receivers shared a spare if their ports and filters agreed, whatever sender they named.

**Fix.** Another `sender_id` on a unicast port gets a spare of its own. Each spare notes the first address and SSRC that it hears under its id, and the others on that port do not hear those.

**Cost.** Such a change needs a free spare, as any change of foreign stream does.

**Rejected.** Giving the running spare the new id would mark A at its other destinations.

**What is left.** No packet names its sender. If both are already sending when the node starts, it cannot know which is which, and only a `source_ip` can tell it.

**What the next tester found.** B's spare took A for its own while it heard nothing else, and kept that, so going back to A aired B. What has been silent for 0.2 s can now be replaced.
A spare whose sender had never sent also took the newcomer. That now goes to the id that was connected last.

**A device that kept its stream but changed its id** was silent under the new one, until no receiver had the old. Now two ids with the same SDP and a source filter share what comes, until a second stream does. That goes to the later id, and the first is never heard there again.

**Still open.** With no filter, or another SDP, it stays silent. The requests and packets are then exactly those of a receiver that is connected before its next sender starts, where playing would air the wrong stream.
The SDP alone is not enough, since every ffmpeg writes the same origin.

**Tests.** `nmos_node.NextSender`, `EarlierSender` and `RenamedSender`. `RenamedFromAnyHost` is expected to fail.
