# 60 frames/s on a 59.94 level played as `live`

Found by a model that tested the clients and connectors and had written none of them.

**How it showed.** A picture was dropped unmarked every 17 s, and lip sync sawed by a frame.

**Cause.** The check of the rate allowed two ticks a frame, and these rates differ by 1.5.

**Fix.** Within that tolerance, a mean period that fits the rate one in a thousand away is wrong too.

**Cost.** A sender that rounds its timestamps to 1 ms plays for up to 10 s before it is found. The first fix never found it.

**Test.** `edge.WrongRate.OfOneInAThousandIsMarkedAtAnyRate` and `OfOneInAThousandIsFoundThoughTimestampsAreRounded`.
