# A hand-over forgot doubt of a plane

Known from the project's own records.

**How it showed.** By the code, a plane that had been losing packets could count as protection up to 2 s early.

**Cause.** The successor knew only the losses that it had seen while it rehearsed.

**Fix.** It is given the planes that are losing and the links that are suspect. It still earns its trust by itself.

**Cost.** None. A node that is stopped and started has no past to be told of, and proves each plane as at its first start. The clock's bound is still the
successor's own measurement.

**Tests.** `PlaneTrustTest.ASuccessorKeepsTheDoubtOfALossyPlane` in `node_test`.
