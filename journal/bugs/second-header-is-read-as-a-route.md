# A sheet's second header was read as a route

Suspected by a model that read the code for sheets.

**How it showed.** Two sheets were pasted into one, and the second had its `video` and `audio` columns the other way round. Its header became a route to `destination`, which is rejected.
Under `--require any` the rows below it were still taken, with picture and sound swapped.

**Cause.** Only an exact copy of the first header was known for one.

**Fix.** A row that reads as a header, and names no real destination, is skipped if it has the same columns in any spelling. With other columns it stops the salvo before anything is sent.

**What it missed.** A model that tested the clients joined two files with `cat`. The second's byte-order mark hid its header. Every such mark is now dropped.
Another then joined files with different separators, or UTF-8 and then Windows-1252. The whole first sheet was skipped as rows above the header, with exit 0. The first case
is now refused. In the second, the mark is dropped as Windows-1252 reads it.

**Tests.** `Sheet.NamesTheCause` and `Sheet.ReadsEveryWayOfSavingAlike`.
