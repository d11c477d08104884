# A stream that started again on the same timestamps lost its lip sync

Found by a model that tested the inputs and had written none of them. It drew faults for one sender, and compared each run with 0.6.0's.

**How it showed.** Reports placed a picture that came 60 ms after its sound. The sound then took a new SSRC, and played 69 ms out, unmarked, until its next report.
0.6.0 did the same. With two legs it also followed a renumbering, or a change of leg across a gap, which 0.6.0 had come through.

**Cause.** Every start forgot the reports, so arrival placed the stream. A hand-over did not carry them either.

**Fix.** A report describes timestamps, and not a sender. It is kept while they run on, by the test that tells a step from a pause. A hand-over carries the last one.

**Left.** A successor that begins while the stream has been silent for over a second has no report until the next.

**Tests.** `Reports.HoldWhileTheTimestampsRunOn`, `HandOver.KeepsTheReportsForAStreamThatThenStartsAgain`.
