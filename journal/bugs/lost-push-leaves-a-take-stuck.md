# After a lost push, a take that missed was never rescheduled

Found by a model that tested the core and had written none of it.

**How it showed.** A node lost 0.7 s of pushes while a long rundown was barred and released. A cue that later missed its frame stayed pending for good.

**Cause.** An earlier fix named the takes that a push leaves out by the entry that made them. So nothing showed that the node's copy had an older
`named_by`, and the leader ignores a miss that is reported under that.

**Fix.** The checksum of what is left out covers `named_by`. Such a node asks for the whole timeline.

**Cost.** The checksum has changed. `Relay::kVersion` is now 5, for this and for all else that processes have come to say since it was 4, so `fabric restart` refuses
earlier builds of 0.6.0. No other message has a version, so such a build can still join a plant. The changelog says to stop every process.

**Test.** `Abridged.ATimelineIsFilledOutOnlyFromTheSameTakes` has a new case, which failed without the fix.
