# A second sender turned a locked source `assumed`

Found by a model that tested the connectors and had written none of them.

**How it showed.** Its packets were ignored, but the source was no longer `proven`.

**Cause.** Timestamps were checked against plant time before it was known whose they were.

**Fix.** Only packets that are taken cast doubt, and a stranger's are no fault of the input.

**Tests.** `SecondSender.LeavesALockedStreamProven` in `edge_test`.
