# `single` for good on a plane that had grown longer, well within the link offset

Found by a model that tested the fixes of protection, repair, sheets and the console and had written none of the code.

**How it showed.** Blue gained 150 ms under 1 s of offset. Status said `single`, and losing red cost nothing.

**Cause.** A plane over 100 ms behind the plan counted as silent.

**Fix.** One that is that far behind at two looks, and has moved on between them, is judged by the frames' due times like any other.

**Tests.** `diagnosis.LonePlane.APlaneThatHasGrownMuchLongerProtectsWhileItIsWithinTheLinkOffset`.
