# A step of both streams brought back an earlier step of one

Found by a model that tested the clients and connectors and had written none of them.

**How it showed.** Sound stepped by 45 ms, which was taken off. Later both streams stepped by 60 s, and sync was 45 ms out for good, unmarked.

**Cause.** After a common step, the raw timestamps were believed if they were within a frame and a half of where the sound was.

**Fix.** Lip sync remembers how far it had overruled the timestamps. After a common step it keeps that, unless the streams' arrival fits the raw timestamps better.

**Test.** `edge.Step.OfBothStreamsBringsBackNoEarlierStepOfOne`.
