# A step of a picture's timestamps was missed beside a lost packet, or inside a picture

Found by a model that tested earlier fixes of plain RTP and had written none of them.

**How it showed.** Lip sync was then out for good, unmarked, or the sound was muted. A step back of one frame inside a picture also tore it. A picture of one
packet that was stamped half a frame late moved lip sync too.

**Cause.** Once a packet had been lost or dropped, the next picture's sequence numbers were not trusted to measure the step. Rows with the open picture's
timestamp were filed in it, whatever their numbers. A progressive picture half a frame on counted as confirming a step.

**Fix.** The count of packets in a picture measures the step across a gap, and rows that it puts in another picture are dropped. A picture that would round to
the next frame waits to be confirmed, by one that is a whole frame later.

**Tests.** `Step.OfAPictureIsTakenOffWhereverItComesAndWhateverIsLost` and `OddPacket.ThatIsAWholePictureLeavesLipSyncAlone` in `edge_test`.
