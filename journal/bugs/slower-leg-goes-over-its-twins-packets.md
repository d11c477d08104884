# A renumbered leg shifted lip sync by the legs' skew

Found by a model that tested the inputs and had written none of them. No release had it.

**How it showed.** The first leg ran 5 ms behind its twin, and its sender renumbered its packets. The sound was then 5 ms out for good. At 20 ms the stream started again.

**Cause.** The legs were no longer matched, so the leader passed on 5 ms that its twin had brought already. That looked like a step back, and was taken off.

**Fix.** When the leader is renumbered, its twin leads until they are matched again. A change too small to be seen as one parts the legs by their payloads instead.
The leader's packets then only fill, up to the timestamp that the twin had reached.

**Left.** [A small skip forward](skipped-numbers-pass-for-a-step.md).

**Tests.** `Legs.OneThatIsRenumberedBehindItsTwin`, `Legs.OneWhoseNumbersGoBackAFew`.
