# Deadlines in plant time outlived a jump back

Found by a model that tested host clocks and the operator's tools, and had written none of the code.

**How it showed.** A host that had booted an hour fast was put right, and the plant followed. For the next hour, takes "now" were accepted for the old time,
plain RTP audio inputs were not read, outputs sent no RTCP, and timely cancels were answered "may have cut". Takes that had just cut stayed waiting.
After a power cut just after a take, and a slow date at boot, the old source came back and every new take of that output was held.

**Cause.** Each was a floor or deadline in plant time that nothing dropped: the leader's last instant for a destination, an input's next read, an output's next
report, and the frame on which a node began. A take that named no frame is one too. Reading every such member found more: a picture's pacer, which then sent
every packet unpaced, a hint that held its flows, an input's time of doubt, a replica's time of resuming, and the look at senders' settings.

**Fix.** A deadline that is further ahead than it could have been set is dropped. A node reports a cut in full while its frame is ahead, and the leader settles it.
A take at once that is over 10 s ahead and has not cut is brought forward by an entry, in its order. Only dropping the leader's floor would have placed new takes before such
a take, which would have cut over them an hour later.

**A wrong guess.** The first tests stepped every oscillator back. Outputs then pause, since no frame is written twice, so they failed with the fix as well.
They now let the plant meet an older part.

**Cost.** An amendment has one more field. After a power cut and a slow date the old source still airs for about two seconds, and the take is on record with its second cut.
A jump of under 10 s is waited out.

**Two that the first fix left.** A salvo that took a spare input was not brought forward, and held its destinations' later takes. The reason given, that the input
gets its stream at the salvo's first instant, was wrong: it gets it at the commit. And the events left out an output's marked frames until the old time was reached,
since the node joined them to its last run and the replica took them for repeats. Both now look only a few seconds back.

Stored settings and NMOS versions have [a page of their own](settings-outlive-a-jump-back.md).

**Tests.** `registry.SetBack.*`, `edge.Ingest.AudioIsStillReadAfterTheTimeHasGoneBack` and `Output.ReportsAndPacingGoOnAfterTheTimeHasGoneBack`. The time of doubt, the time of
resuming and the look at settings have none.
