# A restart with another file logged a kept output as `removed`

Found by a model that tried to break the latest fixes, on real processes.

**How it showed.** A cue for an unrouted output came due while the plant was stopped, and the new file only added a camera.

**Cause.** [The rule](as-run-lacks-what-a-restart-drops.md) counted an unconfirmed take as a source before the change, but not after it.

**Fix.** An output that the file keeps is ended only if it had a source before and has none after, by the same test.

**Test.** `OtherFile.AnOutputWhoseFirstCueCameDueMeanwhileIsNotLoggedAsRemoved`.
