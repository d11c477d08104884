# ffmpeg after a long restart, and GStreamer if the source port is taken

Both are open, and were measured when [outputs were made to outlast a restart](../real-receivers.md).

**ffmpeg** compares 16 bits of a sequence number. A gap of 32,768 to 65,535 packets looks like a step back, so it drops packets until they catch up. That is never longer than the gap.
To go on from the last number would need it kept through a crash, and would hide the loss from receivers that count it. Test: `Output.KnownIssue`.

**GStreamer** drops a known SSRC from a new port. The node's port is in the range that the kernel hands out, so another program can take it while the node is down.
The node then sends from another, since to wait would keep every other receiver off air. `net.ipv4.ip_local_reserved_ports` keeps the kernel from handing it out. Test: `TwoCables.KnownIssue`.
