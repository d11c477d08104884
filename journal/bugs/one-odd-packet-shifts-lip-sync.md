# One odd packet or marker put a foreign picture a frame out

Found by a model that tested plain RTP and had written none of it. The same cause kept pictures with a marker on every packet from playing.

**How it showed.** One packet had the next frame's timestamp, or a marker in the middle of its picture. Lip sync was then 40 ms out for good, unmarked.

**Cause.** One packet was believed about where a frame ended. The good packets that followed in the same stream then looked like a step back, agreed with each other,
and were bridged.

**Fix.** A picture ends where its rows end, whatever the marker says. A packet from inside a picture must fit its sequence number and its rows, or it is
dropped. A leap in pictures or sound waits for the next packet to agree, as a step did already. Data that changes its timestamp before a marker is dropped,
and a frame of data that may hold its neighbour's packet is not played.

**Cost.** Rows must be sent from the top down. The first packet after a pause waits for the second.

**Tests.** `OddPacket.*` and `Marker.InsideAPictureCostsNothing` in `edge_test` try each place in a frame, both directions, a loss on either side, and a queue.

**Guessed wrongly.** At first a picture's first packet was checked only to within a frame. The test then tore an interlaced picture after a loss.
