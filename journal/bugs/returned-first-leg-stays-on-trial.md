# A like sender that came back on the first leg was treated as a stray for good

Found by a model that tested the fixes and had written none of them. The [fixes for strays](shut-out-leg-still-acts.md) made all three.

**Cause.** A new sender on a first leg that has had another stays on trial while the second leg runs. Being on trial was taken for being shut out.

| How it showed | Fix | Test, in `edge_test` |
|---|---|---|
| A later step of timestamps on both legs restarted the stream, which then played out of step, unmarked. | A leg on trial is kept from changing the timing only while it is shut out. | `Legs.AStepOnBothIsBridgedOnceTheFirstIsBack*` |
| Data with an SSRC of its own never protected again. | Its trial ends once both legs have brought the same data for a frame. | `Data.OfALikeSenderThatRestarts*` |

**Cost.** A stray that once has the same data as the second leg for the same frame is believed, as any was in 0.6.0. Empty packets end no trial.

**Still open.** The first leg's sender stops, the second's restarts, and the first's restarts with timestamps of its own. The first is then not used while the second runs, so the second's losses
go to air, marked. 0.6.0 moved to the first leg, but did so for a stray too, which is worse, so the rule stays. Telling them apart needs a comparison of content that ignores timestamps, which only
a rival on the second leg gets. It was not built. `Legs.KnownIssueAFirstThatRestartsAfterTheSecondWithItsOwnTimestampsIsNeverUsed` is expected to fail.

**The part for data was taken out again.** A model that had written none of it showed that one idle packet in common then let a stray's data play as
`live`. Losing protection is the smaller fault, and is open (`edge.Data.KnownIssueOfALikeSender*`). `Data.OfAStrayThatWasIdleAlikeForAWhile*` fails with that part put back.

**Why neither mute is fixed.**

- Data: the first leg is of use only for a frame that the second has lost, which is the one frame that cannot be compared. Take a like sender, and a stray that sent the same idle packets or
  timecode until it sends a caption in that frame. All that the node can compare is the same in both, however long it has compared, so any rule that fills the gap plays the stray's caption.
- Other timestamps: legs that do not share a timeline cannot mend each other, so moving to the first only changes whose losses go to air. The move restarts the stream, and its new timestamps may
  relate it to its picture by arrival alone. That would trade marked frames for an unmarked loss of lip sync.

**A later attempt: joining by content.** Packets that each leg had brought just once gave the distance between their timestamps, and the first leg joined, on trial, with that taken off. Nothing restarted,
and the test passed. But in 64 of 324 runs with a later step, sound played out of step. That was [an older bug](step-on-one-leg-shifts-lip-sync.md), and with its fix none did.
It was still not kept. Senders with their own timestamps step separately, so it would open them to what is left of that bug, and trade marked frames for misaligned ones.

For data, trusting a new SSRC from the same or a stated address was weighed. Another stream of that device has the address too, so the argument above stands.

[Merging legs](../merged-legs.md) has since fixed what is open here, or shown that it cannot be measured.
