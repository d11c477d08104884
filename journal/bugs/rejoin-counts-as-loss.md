# A flow that was joined again counted as loss

Found in a simulated drill by a model that was looking for another bug. No release showed it.

**How it showed.** Under 200 changes a second over links of 100 and 300 ms, routes that nobody switched showed `single` for seconds.

**Cause.** A flow's tail keeps coming for a round trip after it is left. If it was joined again meanwhile, the hole between that tail and the new stream was charged to the plane.
That was harmless until losses came to be [kept across flows](unsound-plane-shown-as-both.md).

**Fix.** A gap that ends within a round trip of a join is no loss. The leg must still prove itself from the gap's end.

**Test.** `drills.full-far-venues`.
