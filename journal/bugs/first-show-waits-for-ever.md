# On a busy host, the first show waited for ever for its clip

Found by running `e2e.FirstShow` many times, at load averages of 45 to 200. It failed in 4 runs of 27.

**How it showed.** The clip stayed `absent` while ffmpeg was sending. `fabric why` said that its sound came 500 ms late.

**Cause.** The page's. ffmpeg dates each output's sender reports from when it opens that output, and a busy host put 0.6 s between the two.
The node believed the reports, as the manual says.

**Fix.** The page gives both outputs one `-start_time_realtime`.

**What failed.** `-re` in place of the `realtime` filters never got to the end of the page.

**Test.** `e2e.FirstShow`.
