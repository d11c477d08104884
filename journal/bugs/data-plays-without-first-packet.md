# A frame of foreign data played without its first packet

Found by a model that tested plain RTP and had written none of it.

**How it showed.** After an outage that ended inside a frame, or a loss after a frame with no data, two of three ancillary packets played unmarked.

**Cause.** RFC 8331 marks only a frame's end. The frame before had aged out, or a missing sequence number was put down to a frame that may have had no packet.

**Fix.** The last frame is kept however old it is. Only a missing marker excuses a missing number. The first frame ever heard has nothing before it, so it
is not played if any other frame has more packets. If all the others are as short, nothing in the stream shows that loss.

**Cost.** A frame of data that is lost whole also marks the next.

**Tests.** `Data.ThatLacksItsFirstPacket*` in `edge_test`.

**Not done.** Never playing the first frame would lose a sender's only cue.
