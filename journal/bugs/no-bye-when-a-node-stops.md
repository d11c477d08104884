# No RTCP BYE is sent when a node stops

Known from the project's own records. It is left as it is.

RFC 3550 has a sender that leaves say BYE. The manual promises the opposite, so that receivers outlast a node's restart.

ffmpeg was fed an L16 stream by its SDP, once with a BYE in the middle and once without. With it, ffmpeg exited with 0 though the stream went on.
Without it, ffmpeg kept running. A node that is told to stop cannot know whether it will be started again, so a BYE would turn each restart
into the end of every such receiver. Without one, a receiver times the sender out, as it must after a crash.
