# Channel maps

**The problem.** On a trial football match, commentary could not replace two of a camera's 16 channels, and a stereo monitor could not take a pair of them.
A level took one flow, in exactly its own format.

## Where the map lives

It must cut, lock, undo and be recorded with its route. The options were compared by reading and by rough counts, and only the last was built.

| Option | What must learn of it | If a place is missed |
|---|---|---|
| A setting beside the route | Locks, undo, put-backs and the record, none of which cover settings by level | The map and the route part |
| Flows for each pair, declared in the plant file | Nothing, but only declared pairs can be taken, and 16 at most | |
| A second list beside each route's flows, as stream tags are | About 60 places that compare, report or record routes | "Changes nothing" is said of a change: a lock lets it through, or undo skips it |
| **In the 12 spare bits of the route's flow number** | About 90 places that fetch or book media | A crash or a take that never cuts, which the seeded search shows |

The last needs no new stored field, and leaves the locks, undo, reconciler, recovery and hand-over as they were. The plant's two tables by flow ignore the
channel bits, which covers most readers. The cost is that 12 bits hold only a first and a last channel. So an arbitrary map is made of several levels, each
of which goes `into` some channels of one output. That turned out to be what a gallery wants: the commentary is a level of its own, and stays when the camera is cut.

A level's `pick` is applied by its node, and not when the name is read. So panels, drawn first routes and `source` takes needed no change.

## What would have gone wrong

- Plain RTP outputs of one flow shared one copy of each frame. Two pairs of one camera would have sent the same channels, from the fifth output on.
- Playout took sound to fit if its instants had the same size. Three channels of L16 passed for two of L24.

## What the judge can see

It checks every byte of a mapped channel against the sample that should be there. The signal carries its capture time in bytes 16 to 31 of each block,
which a pair of 16 channels does not hold. Such a level is checked to the sample's number, and not in true time. Levels that keep those bytes are checked in both.
