# Two things that look like a step of timestamps shift lip sync

Found by a model that tested the inputs and had written none of them. Both are open.

**Skipped numbers.** Sound was out for 600 ms, and came back with 20 sequence numbers more than it had sent. It then played 20 ms out, unmarked, as in 0.6.0.
The numbers are believed over arrival if they are within an eighth of the gap, since the first packet after an outage may come late. To believe arrival would miss real steps there.
A first leg that runs behind its twin is out by their skew if it skips up to about 100 numbers, which 0.6.0 came through: its packets seem new, and are passed on before they can be compared.
A sender that draws its numbers afresh and keeps its SSRC lands in either range about once in 500 starts. Tests: `SkippedNumbers.KnownIssue`.

**A step that makes the streams seem to arrive together.** A picture came 30 ms after its sound, and its timestamps stepped 30 ms forward. The step was taken off, and put back a second later, as in 0.6.0.
The same packets come from a sender that corrects wrong timestamps, which is why they are believed. Test: `Step.KnownIssue`.
