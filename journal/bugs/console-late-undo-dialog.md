# Undo's dialog opened under a search

Suspected by a model that tested the console and had written none of the code, and then shown by its test.

**How it showed.** Undo's answer was slow, and the operator began a search. The dialog then took the focus, where Enter would confirm it.

**Cause.** Only letters typed outside a box kept the dialog from opening.

**Fix.** Any key does.

**Tests.** `console.LateUndo`.
