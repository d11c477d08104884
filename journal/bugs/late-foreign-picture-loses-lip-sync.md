# A late foreign picture lost lip sync, unmarked

Known from the project's own records. It is fixed as far as the packets can show it, and the rest is **open**.

**How it showed.** A sender stamped both streams from one free-running clock and sent no RTCP. With the picture over 340 ms late, the two were placed by arrival.

**Cause.** Timestamps from a common instant were believed only if the buffers could hold the difference. Otherwise they were taken for random.

**Fix.** They are believed up to 2 s, as reports are. Sound that cannot be held is muted, and `why` names the buffer that it needs.

**Cost.** The two RTP clocks wrap together every 5,965 s, so random timestamps pass for related ones in one start of 1,500, where it was one in 9,000.
That sound is muted until its sender restarts or sends reports. A limit of 10 s would make it one in 300.

**What no fix can reach.** With unrelated timestamps and no reports, a sender whose picture is late sends exactly the packets, at exactly the times, of one
whose picture was captured later and is on time. To mark the first is to mute the second, which is every such sender. The output says `assumed`.

**Tests.** `LipSync.APictureFromAFreeRunningClockThatIsTooLateToHoldMutesItsSound`. `LipSync.KnownIssueALatePictureWithUnrelatedTimestampsAndNoReportsIsNotSeen` is expected to fail.

**Guessed wrongly.** The wider limit muted a test's sender that begins both streams with one number. Such streams keep the old limit.

[Merging legs](../merged-legs.md) has since fixed what is open here, or shown that it cannot be measured.
