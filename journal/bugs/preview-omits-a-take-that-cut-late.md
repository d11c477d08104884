# A restore's preview omits a take that has cut on a new frame

Found by a model that put back a strict form of `nmos_node.FreshPreview`.

**How it showed.** A take missed its frame, and cut on a new one. For up to 0.2 s after that, a preview listed no difference at its destination, though the restore would switch it back.

**Cause.** A restore cancels a take that has missed, so the preview left out any that its node last reported as missed or waiting. A node reports a miss at once, but a cut only with its next report.

**Fix.** Once its new frame has come, such a take counts as any other does: it has cut, unless its node says that it missed that frame too.

**Test.** `FreshPreview.ListsATakeThatHadMissedFromWhenItCuts`. Whether this caused the real test's one failure is not known.
