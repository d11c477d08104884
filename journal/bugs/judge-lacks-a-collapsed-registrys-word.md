# The judge lacked a collapsed registry's word

Found by a model that measured Larkspur on 12 CPUs.

**How it showed.** In collapsed runs of `squeezed`, the judge counted up to 7,016 frames as `wrong_source`.

**Cause.** A take that misses gets a new frame, which the drill learns by looking its salvo up. A collapsed registry answered those lookups with 504 or 503, or not at all, and the drill then ended.
So the judge saw cuts on frames that no answer had named. It reported them as `unasked`, and counted their frames as `wrong_source`. The two reports of Larkspur that were still at hand had
no violation of P2 or P5: each such cut was to a source that a take had asked for.

**Fix.** The judge is unchanged. If a real plant with `cpus` leaves a last lookup unanswered, the drill gives it all its CPUs and asks again. The drill then fails as `unasked`, whatever the answers are.

In three collapsed runs of a quarter of Larkspur on 3 CPUs, 942 cuts came before the plant was given a fourth. Only the second round of answers named the frames of 56 of them. Every cut was on a frame that an answer named, and no frame was `wrong_source`.

All of Larkspur ran four times on 12 CPUs, with only 14 to give it. One run did not collapse, and one was stopped after 100 s. In another, only the second round named 119 of 1,192 cuts, and no frame was `wrong_source`.
In the fourth, the registry left most of the second round unanswered too, so 25 cuts stayed unchecked, and 63 frames counted as `wrong_source`.

**Not traced.** Some collapsed runs also report `unfounded_refusal`, for "so many takes from one user" or "held up for too long".

**Tried first.** The second round also listed the destinations. The judge then reported `protection_not_restored`, for it is not told whether the CPUs are full during the lookups. Status is now asked for only once.

**Tests.** `Lookups.ThatASqueezedPlantLeavesUnanswered*`, and `Lookups.ThatAreAllAnsweredLeaveAPlantSqueezed`.
