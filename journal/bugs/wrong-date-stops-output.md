# A site that restarted at a wrong date wrote nothing after it rejoined

Found by a model that tested the media path and had written none of it.

**How it showed.** A room's oscillators were 40 s ahead. It restarted while cut off, and after it rejoined its output was dead for 40 s. A restart in that time sent
the ring's frame numbers backwards.

**Cause.** Alone, the room founded its own time and wrote blank frames by it. No frame is written twice, so playout then waited for the plant to reach them.

**Fix.** A replica's grant says when its time was founded. Until a node has that time, and if its own was founded while it was down, frames in which nothing plays carry
on from the ring's last number, unless the gap is under 2 s. When it takes up another time, playout resumes from the ring.

**Cost.** Those blank frames have a `due_ns` in the past. The output can pause for up to 2 s as the clocks meet.

**Tried.** Starting again at the plant's frame whenever the pause would be over 5 s mended the output, but the judge rightly refused the frame numbers going back. Waiting for
routes was not enough, since the registry is heard 0.6 s before the clocks meet.

**Open.** If the ring was empty, or a local source played by the wrong date, nothing says what the plant's frames are. Numbers then go back once, if they are over 5 s ahead, since
the only other course is to stay dead for as long as the date was wrong.

**Tests.** `drills.site-starts-apart`. `drills.KnownIssue.plays-at-a-wrong-date` is expected to fail.
