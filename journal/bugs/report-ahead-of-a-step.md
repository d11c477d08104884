# A report that came just before a step left sound out of step

Found by a model that tested foreign sound with scripted cameras.

**How it showed.** The sound's timestamps stepped by 0.25 to 1.5 ms, and an RTCP report with the new timestamps came a few milliseconds before the first such packet. The sound played out by the whole step, unmarked, through all later reports.

**Cause.** A jump is judged by how far the reports have moved since before it. That report was taken for the state before, so the next ones seemed to bear the jump out.

**Fix.** Reports that came in the half second before a jump are not its baseline. The earlier ones are.

**Test.** `Playlist.IsToldFromASmallStepThatAReportShowsFirst`.
