# Undo put back an older salvo, on another destination

Found by a model that tested the life of a take, and had written none of it.

**How it showed.** After a take that failed, `undo` switched the programme output back.

**Cause.** With no id, undo passed over salvos that had never played. No page said so.

**Fix.** It means the user's last accepted salvo, and is rejected if that changed nothing.

**Cost.** To reach the older salvo, name it.

**Tests.** `registry.Ending.UndoAfterATakeThatFailedLeavesOlderSalvosAlone`. `registry.Operations.UndoIsOfOnesOwnSalvo*` expected the old behaviour
after a cancel, and now expects the refusal.
