# What no measurement can check

[The guarantees](../docs/guarantees.md#assumptions) list some assumptions. Each was a known issue, and we asked of each whether a fact was being thrown away. Two were:
[a long gap, and a link's first round trip](clock-gaps.md). For each of the rest there are two plants that give every process the same messages and readings.
One is sound and is promised to play, and the other is not. Any rule treats them alike, so it can only be wrong in one or mute in both.

| Assumption | The sound plant | Its twin | What muting both would cost |
|---|---|---|---|
| A plane that has stopped losing is mended. | A fault causes some bursts, and is mended. | The same bursts, and one more after 6 s of calm. | `both` could never return, though it is promised within 5 s. [What is shown instead](proving-planes.md#rare-bursts). The manual lists this one as a known issue. |
| A link is as symmetric as declared. | Any link. | The way out is longer by x, the way back shorter by x, and the far oscillator is set by x to match. An exchange gives only delay plus offset and delay less offset, so no stamp differs. | Every two-clock route over more than about 3 km of fibre. A real link that states no `max_asymmetry` does get that. |
| A change that looks alike both ways is so. | A reroute adds x each way. | One way grows by 2x as the far clock steps by x. | Two-clock sound after every reroute, until the link is measured afresh. |
| A step that comes back lasts 8 ms. | A calm plant. | An oscillator steps and comes back between two messages, so it is never read while it is out. | All two-clock sound: any rate of messages has gaps. |
| It lasts 40 ms in a stall or a cut. | A host stalls for 20 ms. | The same, with a blip inside the stall. | 29% to 31% of frames, under stalls of up to 24 ms for 5% of the time. Gaps of over 40 ms are muted. |
| Noise does not hide a step. | A message is on time. | A step makes it early by x, and noise delays it by x. | To allow for two steps of 4 us, bounds could sum to only 12.8 us, and three would defeat that. |
| Clocks that step together are one. | A site that is cut off plays on. | All of its oscillators step at one instant. They agree before and after, and there is no other to ask. | A cut-off site's own two-clock sound, for the whole cut, though it is promised to keep playing. |
| The registry's date is right. | A room with the registry and the right date starts while the rest is switched off. | Its date is 40 s ahead, and the rest is running but out of reach. | A room could not start by itself. Once both parts have played, one must go back, stay dead for as long as they differ, or drag the whole plant to the wrong date. |

The two about foreign streams are under [merging legs](merged-legs.md#what-cannot-be-measured).

One of these is a choice as well as a limit. A gap of 8 to 40 ms can be seen, though a blip in it cannot, and we play across it because stalls are common and such blips are not.
We also listed a reroute of exactly a step's size here, which proved to be [a bug](bugs/blip-beside-a-new-link.md). Beside a cut or a reroute with no stall, none of 300 blips of 14 to 39 ms misaligned.

Each test fails if its limit goes away or changes its symptom. The trials behind the figures are in [what no exchange can see](bugs/what-no-exchange-can-see.md),
[a stall that hides a blip](bugs/stall-hides-a-sources-blip.md), [a blip in a reroute](bugs/blip-in-a-reroute.md) and [the wrong date](bugs/wrong-date-stops-output.md).

## Two histories

We took the blips and the changes of path up again, and [muted each one that leaves a trace](bugs/one-late-message-passes-for-noise.md). These leave none.
A stamp is an oscillator's reading as a message leaves or arrives, and a process knows nothing else of another's clock.

| The sound history | The misaligned one | Why no stamp differs | Test |
|---|---|---|---|
| A source and its routers stall together, as on any busy host. | Its oscillator steps and comes back in the stall, while it captures. | No message leaves or arrives meanwhile. | `Twins.Limit`, which compares every byte sent |
| The way back gains x as the far clock steps by s + x, and later loses x. | The way there gains x as that clock steps by s, and later the way back loses x. | Messages there are stamped s + x later in both, and those back s sooner. | `Symmetry.LimitAChangeInAStep` |
| A venue with one uplink steps by x, and turns back to the plant's time. | The way there gains x as the way back loses x. The venue turns by as much, and is then x out. | Each message in is stamped x later, and each one out seems x quicker. Nothing changes within the venue. | `Asymmetry.LimitThatKeepsTheRoundTrip` |
| One plane is cut, and on the other noise makes the last message before a frame is due late by 2x. | The path grows by x each way, and the venue steps by x, just before that message. | The message in is 2x late in both, and those out are on time in both. The second late one comes after the frame is due. | `drills.Limit.frame-is-due-before-a-masked-step-shows` |
| The way in creeps by c(t) up to x, and then suddenly loses x. | The way out creeps by c(t) while the far oscillators wander back by c(t). The way in then loses x. | Outward, c less c is nothing. Inward, nothing and c is c. Wander of 20 ppb/s makes 60 us in 80 s. | `Symmetry.LimitACreep` |

To mute both would cost two-clock sound in every stall, and all of it after a site's step or a slow queue until somebody vouched for the link.
A tight route would also lose a frame of it every few seconds while one plane is down.
