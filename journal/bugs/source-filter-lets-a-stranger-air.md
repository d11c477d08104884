# Another sender aired in spite of a source filter

Found by a model that read the manual's limits, and shown by another on real processes.

**How it showed.** A source's SDP file, or a unicast receiver's `source_ip`, named one sender. Another that sent to the port first, or after the named one had stopped, went on air.

**Cause.** Only the kernel filtered, and only for a multicast group that IS-05 had joined.

**Fix.** Each leg drops RTP and RTCP from any host that its filter lacks. Two legs on one port hear both their senders. Streams that differ only in `source_ip` are now two streams.

**Cost.** A filter that is wrong, as behind NAT, now mutes its input, and `why` says only that nothing comes. A receiver that changes only its `source_ip` needs a free spare, as for any other stream.

**What is left.** A filter that excludes, or that has host names, is not applied. IS-05 has room for one sender on a leg, so it hears the first that a filter includes.

**Tests.** `nmos_node.SourceFilters`. All three fail without the fix.
