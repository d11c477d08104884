# Keeping to what an SDP declares

**Problem.** Every SDP said `TP=2110TPW`, which allows a bucket of 16 packets. An NMOS sender passed on the trunk's packets as capture made them, a tick's worth at once,
with as many row headers as they had. An output spread its packets, but after a late wake-up sent all that were due.

| Option | Trouble |
|---|---|
| declare nothing | ST 2110-20 requires `TP`, and wide is the loosest there is |
| queue the trunk's packets | they still have too many row headers, and splitting them renumbers the stream |
| rebuild the picture from them | a frame of delay |
| hand the sender the whole picture when capture takes it | one copy of each picture, for enabled senders only |

The last was chosen, so senders and outputs share one packetizer and one pacer.

**When the node is held up**, the bucket and the receiver's deadline conflict, since the bucket lets a sender catch up only a tenth faster than the stream. Holding to the bucket
would fall behind for good on a node that is busy for over a tenth of its time. Flushing everything at the deadline would make bursts of 500 packets at 1080p50, worse than before.
So only the packets that are near their deadline pass the bucket, and they are counted.

**Measured** with the kernel's receive timestamps on loopback, for 3 s at 50 frames/s, on a shared 32-core machine with a load average of 33 to 57. The figures are
the fullest that the bucket got, and the share of packets that found it over 16. They show the direction, and are no benchmark.

| Picture | | Before | With the pacer | And sending first in each wake-up |
|---|---|---|---|---|
| 320x180 | sender | 22, 4.2% | 13, none | 8, none |
| | output | 14, none | 13, none | 13, none |
| 640x360 | sender | 107, 73% | 24, 0.6% | 17, 0.01%; 22, 0.04% |
| | output | 49, 4.6% | 20, 0.09% | 14, none; 21, 1.5% |
| 1280x720 | sender | not run | not run | 394, 40%, with 414 of 215,749 packets past `TROFF` |
| | output | not run | not run | 46, 0.7% |

The pacer is given the time at which the wake-up began. Sending after capture and playout made that stale, so two turns could leave close together; hence the last column.

**Not solved by that.** At 720p a sender's node spends milliseconds of each frame making and copying the picture, on the thread that also sends. No pacing on that thread can meet the limit.
It needs a thread for sending, or the kernel's `SO_TXTIME`.

## A thread for each dense picture

The rest of this page is from an 8-core Zen 5 virtual machine with nothing else on it. `bench/wide.py hd-pacing` holds the kernel's arrival stamps to the bucket, for 2 s.

At 1080p50 the bucket empties in 67 us. A sleep of 10 to 50 us ends 30 us late at the median and 60 to 70 at the 99th percentile, and costs 27 us of CPU, so the thread has to spin.
Two outputs share one. It gives up real time for 5 ms in 50, since older kernels stop a real-time thread for 50 ms once it has had 95% of a second.
`SO_TXTIME` was not tried: it needs a queueing discipline that the host's owner must set up, and it paces a batch as one packet.

| Outputs | With the thread: packets over the limit; the fullest bucket | And with the time read again after each send (two runs) |
|---|---|---|
| one 720p50 | 0.05%; 22 | none; 16 |
| one 1080p50 | 0.26%; 23 | none; 16 |
| four 1080p50 | 0.69%; 23 | none; 16 |
| one 2160p50, whose limit is 40 | 11%; 185 | none; 40 |

The thread alone was not enough. A send that is held up after the time was read leaves right before the next, and three spare places did not cover that. Now a turn's packets count as having left when the call returns,
which is never too early, so the whole bucket can be used. A turn is five eighths of it, 10 packets at 1080p50 and 25 at 2160p50. With turns of 12, one thread could not keep up with 2160p50.
A stall of over 1.9 ms still breaks the limit, and is counted.
