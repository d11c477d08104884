# A step of both streams brought back an earlier step of one

Found by a model that tested the clients and connectors and had written none of them.

**How it showed.** Sound stepped by 45 ms, which was taken off. Later both streams stepped by 60 s, and sync was 45 ms out for good, unmarked.

**Cause.** After a common step, the raw timestamps were believed if they were within a frame and a half of where the sound was.

**Fix.** Lip sync remembers how far it had overruled the timestamps. After a common step it keeps that, unless the streams' arrival fits the raw timestamps better.

**The same with a restart.** A new SSRC on one stream placed both afresh by their raw timestamps, and a step just after it was taken for a step of both. Now a step
stays off through the other stream's restart. Arrival alone failed to choose, since a stream can start on a packet from the middle of a picture, so it is given a frame's doubt.

**Tests.** `edge.Step.OfBothStreamsBringsBackNoEarlierStepOfOne` and `OfOneStreamStaysOffThroughARestartOfTheOther`.

**What failed first.** A step under a second before the common one had not been noted yet. Arrival now weighs that too.
