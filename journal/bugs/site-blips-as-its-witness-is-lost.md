# A site's blip played misaligned when the link or router that saw it was lost

Found by drawing steps of a site in simulation, each beside two other faults.

| How it showed | Cause | Fix |
|---|---|---|
| A venue blipped while its uplinks were cut outward. Its media was repaired afterwards, and played elsewhere. | Its routers saw the blip, but their testimony was lost in the cut. The core saw only a gap, and thin word plays. | Each Sync says whether its sender has lately seen a step. If Syncs before it were lost, the link objects. Word passes a gap only on a Sync, so it cannot overtake this. |
| A room blipped, and one router died before it could testify. | Its sources called their links to it blind only after 20 ms, when the frame was due. | They do after 12 ms. |
| One uplink was cut, and the other's router stalled just after the frame's end. | Silence counted only if it began within the frame. | It counts if it began within 16 ms of the end. |
| A venue blipped while its source's links were blind. | The source was no stray, since one blind link led to a router that was not. | A small part with a blind link to a stray is a stray too. |

**Cost.** A site that is cut off mutes up to a frame sooner. Over 60 drawn steps of a room's routers while 1% of the time was stalls, 136 frames were muted, where 128 had been. Without stalls none is.

**What failed.** To count a silent uplink as blind too. Noise silences a brisk one for a moment, so 60 steps of single routers muted 84 frames where they had muted none.
Calling an uplink blind for one late message muted 15 by itself. That is now done only while every slip may itself be noise.

**Tests.** `drills.venue-blips-unheard`, `room-blips-as-a-router-dies`, `room-blips-as-a-router-stalls` and `venue-blips-with-blind-links`.

## What that left

Five of 1,500 drawn runs still played a frame misaligned. We traced one, and drew 600 more runs with three blips each, all close to a cut, a reroute, or a one-way cut and a pause.

| How it showed | Cause | Fix | Test, after `drills.` |
|---|---|---|---|
| A venue blipped while its uplinks were cut both ways, and its sound was repaired. | Nobody saw the blip, and thin word plays. | Each Sync says whether its sender has missed messages. If Syncs before it were lost too, the link's word is void until those frames have played. | `venue-blips-cut-off` |
| The same with a cut outward, while the other plane's core was paused. | One late message is not yet a step. | A message that was plainly late counts as missed. | `venue-blips-in-a-short-cut` |
| A room blipped in a cut of 20 ms. | That is too short to be called silence, and a silence that is over counts for nothing. | A loss both ways is testified afterwards, and counts for the frames that it touched. | `room-blips-in-a-short-cut` |
| A room blipped while its uplinks were cut outward. | Late messages were testified only if the latest outward one was on time. The last before the cut was 13 us late, by noise. | It need only be unlike them. | `room-blips-with-no-witness` |
| A paused router resumed just before the frame was written. | Its sources no longer called it silent, and it gave its own uplink 26 ms more, in case the far end had stalled too. | It does not wait if another link is already called silent. | `room-blips-before-a-router-resumes` |

**Guessed wrongly.** That in the fourth no testimony could come in time. None was sent.

**Cost.** A cut both ways in every plane mutes two-clock audio for a link offset and two frames after it ends. A pair of late messages is a little more often [taken for a step](tight-long-link-holds-word-back.md): one of 4,000 fresh seeds (2300002901) fails so, and passed before.

79 of the 600 runs played a frame misaligned before, and five after. One of those is [in a reroute](blip-in-a-reroute.md).

## A cut beside a pause

We drew 500 more runs, with four blips of 9 to 12 ms each. Every blip was within 30 ms of a short cut of both uplinks, and most were beside a router's pause too. 26 runs played a frame misaligned.

| Cause | Fix | Test, after `drills.` |
|---|---|---|
| One plane testified. The other had lost its outward messages and had a gap in the inward ones, but was not blind. | It is blind if it has just had both. | `room-blips-behind-a-paused-core` |
| A testimony that came just after a cut made the far end think that it had missed nothing. | Only a Sync counts. | `room-blips-in-a-cut-that-testimony-ends` |
| A paused router sent nothing that could be lost, so the cut did not count as one both ways. | A Sync says whether its sender lost messages. That and a stall of 12 ms count. | `room-blips-in-a-cut-and-a-pause` |
| A cut left one late message of the blip. | Such a message beside a loss voids the word. | `venue-blips-at-a-cuts-end` |

**What failed.** To count any gap of 8 ms beside a loss. That doubled the frames that a lossy plane mutes.
And to have an end say for a round trip that it had met such a gap. That caught `venue-blips-in-an-outward-cut-and-a-pause`, but 1% loss on every link then muted 21 frames. With gaps of 12 ms it did neither.

| Frames muted, with no step of a site | Runs | Before | After |
|---|---|---|---|
| those cuts and pauses alone | 150 | 637 | 651 |
| the same, beside one router's step | 150 | 2,625 | 2,808 |
| stalls, beside one router's step | 150 | 3,186 | 3,213 |
| 0.5% to 5% loss in both planes, half of the runs with stalls | 100 | 30 | 33 |
| the same, with one plane cut | 100 | 578 | 609 |

**Left.** Six of the 500 still played a frame misaligned. One is that drill. In one, a paused router learns of the loss only after it has sent again, and we take it that word has then passed. In one, noise spoils the middle of three late messages, while the other plane is paused.
Three were not traced. These were [fixed later](one-late-message-passes-for-noise.md).
