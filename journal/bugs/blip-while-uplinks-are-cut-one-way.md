# A site's blip played misaligned while its uplinks were cut one way

Found by a model that tested the fix for silent uplinks and had written none of it. The last three causes were found by drawing such blips in simulation.

**How it showed.** Nothing that a room sent reached the plant for 100 ms. In that time it stepped by 300 us for 9 to 14 ms, and the frame played unmarked.

| Cause | Fix |
|---|---|
| Late messages were judged only when an exchange was completed, and none is without word of an outward one. | They are judged as each comes in. |
| A blip of under 16 ms could meet only one inward message, which was taken for noise. | A site's uplinks are crossed at every beat. |
| A step back makes inward messages early, and those too were judged only in an exchange. | They are judged as each comes in. |
| After a blip of 3 ms the sources saw their own oscillators go back, and called their links blind. That made each a part of its own with no slipped link, so neither was muted. | A small part with a blind link to a stray is a stray too. |
| Noise on one of two late messages made them unequal, so that plane did not testify, and joined the site to the plant. | While another link testifies to late messages, an uplink with an uncleared message about as late is blind. |

All of these only add messages or mutes. Of 200 drawn runs of six blips of 8 to 14 ms, nine played misaligned after the first two fixes. None of 500 did after all five.

**Cost.** About 200 more datagrams a second each way, on each uplink of a site that has two source nodes and a destination of several levels.

**Guessed wrongly.** That such a link should be called silent. The lack of an answer shows only a round trip later, which can be after the frame is written, and every one-way cut would mute.

**Tests.** `drills.room-blips-unanswered`, `room-blips-briefly-unanswered`, `room-blips-back-unanswered`, `room-blips-far-unanswered` and `room-blips-amid-noise`.
