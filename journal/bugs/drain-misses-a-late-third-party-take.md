# A drain missed a third-party take that was accepted just after it was judged

Suspected by a model that read the code, and shown by another in the simulator.

**How it showed.** A node's drain was judged harmless, a take of its source to a third-party receiver was scheduled, and the drain was then accepted.
An IS-05 sender that was enabled in that moment was missed too, and `apply` missed both when it removed their source.

**Cause.** The leader had a change judged again only if a timeline had moved, and these are on no timeline.

**Fix.** It also does so after any entry with a setting or a third party's take. It then checks both itself, while it holds other requests, so that a
stream of them cannot starve the change.

**The other order.** A tester then found that a sender could still be enabled just after the drain. That is now refused, as a take is.

**Cost.** If such an entry comes during the second judgement, the leader lists the third-party receivers once on its main thread.

**Tests.** `editions.NodeSettings.ADrainedNodesSenderCanOnlyBeSwitchedOff`,
`diagnosis.Draining.SeesAThirdPartysTakeThatCameAfterItWasJudged`, `diagnosis.Draining.SeesASenderThatWasEnabledAfterItWasJudged` and
`editions.NodeSettings.ASourceIsNotRemovedIfItsSenderWasEnabledAfterThatWasJudged`.
