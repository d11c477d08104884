# A name typed with no box focused undid the last take

Found by a model that tested the fixes of protection, repair, sheets and the console and had written none of the code.

**How it showed.** `ccu 1` opened Undo with its `u`, and confirmed it with its space. So did `up` and Enter, if the dialog opened after the `p`.

**Cause.** Only letters typed at the open dialog moved the focus from its button.

**Fix.** Space does too. A `u` straight after another letter opens nothing, nor one that a letter follows before the dialog is up.

**Tests.** `console.Overrides`.
