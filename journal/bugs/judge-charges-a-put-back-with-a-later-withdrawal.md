# The judge charged a put-back with a withdrawal that came after it

Found by the seeded search (92000009416). It was listed as a wrong source on air.

**How it showed.** `P2 wrong_source`: mon1 cut to the audio of cam2, and "no request asked for that". It showed on 3 of the drill's seeds 1 to 40.

**What happened,** by prints at mon1's node, on seed 9. One follower's disk is slow.

| Frame | |
|---|---|
| 17 | s9 (cam2, all or nothing) and s7 (the audio of cam4) both cut. s7's cancel was too late. |
| 18 | The node hears that s7 is withdrawn. s9 stands, so the audio should be cam2's. |
| 20 | The node gets a put-back for frame 22. s9's cancel is sent within the next frame. |
| 22 | The put-back gives the audio to cam2. |
| 25 | The node hears that s9 is withdrawn whole, since its take at mon2 had missed. |
| 30 | A second put-back restores cam1. |

**Cause.** The judge. It asked whether a put-back's source belonged to a take that stands *at the end of the run*. P2 lets a take whose cancel is held up fire, and be put back. The judge
allowed that on the take's own frame, but not for the level that a put-back gave it later.

**Wrong guess.** That the put-back had named s9's sound, and gone stale. It names no flows: the node works them out on the frame, from the takes that it then holds.

**Why the product cannot do better.** Send the same cancel 84 ms later, and s9 stands, so cam2's audio on frame 22 is right. The node gets the same timelines in both runs until after that cut.
To hold every put-back until no cancel can withdraw what it restores would keep a source on air that is known to be cancelled, for the sake of one that might be.

**Fix.** A put-back may give a level to a take that is withdrawn in the end, if all of this holds:

- the take had been seen to cut there, and had lost the level to another withdrawn take;
- the node may have missed its withdrawal, by the same rule as for its own cut, and no answer had yet decided its cancel;
- the frame is one that a put-back on record names.

The level then counts as astray, and must be put back in its turn.

**What is left.** If the earlier take changed no other level, it is not seen to cut, and the judge would still accuse.

**Tests.** `drills.seed-92000009416` fails without the change. `Takes.APutBackMayRestoreAWithdrawnTakeOnlyWhileItsNodeMayStillHoldIt` keeps the judge strict.
`Life.APutBackGivesALevelToTheOtherSalvoOfItsFrameOnlyIfThatStands` and the node's `Takes.APutBackRestoresNoTakeThatHasBeenWithdrawnByItsFrame` pin what the product did already.
