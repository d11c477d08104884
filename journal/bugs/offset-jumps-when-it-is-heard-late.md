# A link offset jumps when its change is heard late

**How it showed.** In the seeded search, as `late` frames in about 1 seed of 350, and as `mislabelled` ones in about 1 of 1,200.

A change names its first frame, 2 s ahead, when it is proposed. A node that hears of it later keeps the old offset until then, and jumps.

| Case | Who was wrong | Fix | Test |
|---|---|---|---|
| The entry took over 2 s to store, so the node heard before the judge's next question. | The judge, which compared each frame with the changes that it knew of then. | The tape records the offset that each frame states, and that is held to all the changes at the end. | `drills.seed-2100000020264`, `OffsetChanges` |
| The node was cut off, and played on as P5 and the manual say. | The judge, which called those frames late, and expected its cues on their new frames. | [It follows the old offset](../judge-excuses.md#a-link-offset-that-changes), exactly, for as long as faults keep the change from the node. | `drills.seed-2100000001435`, `OffsetChanges` |
| The as-run log dated such a node's cut by the new offset. | The product. The judge had never checked a line's time. | The node records when the frame was due, and reports it. The log keeps that if the frame does not give it. | `drills.cue-on-an-old-offset`, `Offsets.ANodeThatHearsLateCutsOnTheOldFrameAndThenFollows` |

A second entry could name the first frame once every node holds the change. Then one dead node would hold up the change, and a node could still be cut off between the two.

**Open.** A node that is in contact, but cannot take up the edition, cuts on the frames named and so at other instants (`Offsets.KnownIssue`). Three cures were weighed, and none was built:

- It sets the timeline aside. A push comes before its edition in every ordinary change too, so takes made just then would miss and split their salvos.
- The registry fails its takes. A cue that is lost is worse than one that is out by the change.
- The timeline carries the offsets. That is the right one, but playout, feeds and RTP outputs all read them from the edition.

If the change is too small to move a cut's frame, and the node reports between the push and the edition, the log still has the new time. That is out by under a frame.
