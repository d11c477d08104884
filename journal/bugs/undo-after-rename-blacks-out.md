# An undo after a restart without the earlier source put the output to black

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** The source had been renamed in the file. After `apply`, the same undo is rejected.

**Cause.** A source that was gone became "nothing played".

**Fix.** It becomes "not known", which an undo skips. Only catalog entries that carry `thorough` do this.

**Cost.** None.

**Test.** `OtherFile.AnUndoCannotBringBackASourceThatIsGone` in `editions_test`.
