# A level that may play unaligned

**Problem.** Commentary from another site has no time of capture in common with the picture, yet it was muted whenever the two clocks could
not be proven. With the widest `tolerance`, a pause of 60 ms on the picture's host muted the studio's own sound, and no remedy that `fabric why` gave could prevent it.

| Option | Trouble |
|---|---|
| a wider `tolerance` | it still needs both clocks confirmed, and it loosens the camera's own sound too |
| a key on the source | whoever adds a source would waive the promise for every output that takes it |
| **a key on the destination's level** | the output's owner decides, for one level |

Such a level is left out of every comparison, so it cannot mute a later level either. The others are held to each other as before.
The frame says `unaligned` only while that level plays, so an unrouted one hides nothing.

It is a set of bits on the destination, and not a field of its level. A change of a level replaces its destination, which must be idle for that, and
this remedy is wanted on air.

Admission still leaves time for the clocks' confirmation on such a route. That asks a little more link offset than it needs.
