# An interlaced frame's two fields of data left in one packet

Known from the project's own records.

**How it showed.** RFC 8331 wants a packet to hold one field's.

**Cause.** A data level does not know its picture's raster.

**Fix.** An output or sender takes the raster from its destination's or source's picture, and sends a packet for each field. Ancillary packets are dealt out by
their lines. One that names no line goes with the one before it, or in the first field.

**Cost.** Such a stream has twice the packets, and they state their field.

**Tests.** `InterlacedData.LeavesInAPacketForEachField` in `edge_test`.
