# The last independent check of 0.7.0

**This check is incomplete.** It ran out of time before a rig for the new features was written. A model that wrote none of the product ran
the project's own check, `python3 -m tests.independent --seconds 100 --seed 9101`, on two commits. It records requests, answers and rings while real processes
are killed, paused and cut off. Both runs had ten CPUs of a busy host, and the second shared them with four other plants.

No statement that must always hold was broken. Statements about timing were missed, and **those misses were not traced**. The ring reader itself
fell behind 328 times in the first run and 20,426 times in the second, so the host stalled. The second run therefore does not show that a lost router costs no frame.

## Not checked

- Compressed pictures, channel maps, gateways, panels and tally, link offsets changed on air, and kept ports.
- Armed salvos, beyond what the statements below say of any salvo.
- Each statement below that has no cases.
- Most scripts for earlier bugs: 48 of 179 had run on ce3aa734, and 44 held. Apart from known issues, these did not:

| Script | Beside others | Alone |
|---|---|---|
| `connectors/activation-cuts-but-answers-500` | shows | holds |
| `changes/apply-mutes-two-clock-audio` | could not run | holds |
| `receivers/blue-receiver-joins-on-red` | shows | holds |

## Statements

| Promise | Kind | Statement | 2e75c023 | ce3aa734 |
|---|---|---|---|---|
| P1 remembered | always | after an acknowledgement, no look-up or resend denies the salvo | held in 8,087 | held in 1,285 |
| P1 same_answer | always | all answers about one id agree on its outcome, its frame and its rejected routes | held in 9,066 | held in 1,550 |
| P1 looked_up | always | after a timeout or `unknown`, a look-up gives the outcome | held in 172 | held in 73 |
| P1 id_reuse | always | an id on record is refused with other contents | held in 68 | held in 14 |
| P1 applied | always | an accepted route plays on the frame last named, unless a later take replaced it | held in 15,853 | held in 2,978 |
| P1 wanted | always | a confirmed read shows every change that was acknowledged and due before it | held in 732,312 | held in 196,101 |
| P1 cut_once | always | a salvo cuts a destination once, however often it is sent | held in 15,263 | held in 2,851 |
| P2 named_cut | always | every change of source is on a frame named for a take that asked for it | held in 38,990 | held in 7,234 |
| P2 whole | always | a take switches all its essences on one frame | held in 15,314 | held in 2,891 |
| P2 in_order | always | a take never replaces a later one | held in 38,890 | held in 7,157 |
| P2 naming | always | the salvo's frame is the one asked for, and each route's is the first due from then | held in 11,955 | held in 1,807 |
| P2 intact | always | frames go forward, and hold the named source's bytes, or blanks under a mark | held in 709,036 | held in 312,900 |
| P2 require | always | a bad route is rejected alone, or with all the others under `require: all` | held in 1,017 | held in 354 |
| P2 cause | always | a route rejected as unknown, drained, past, out of reach or for another's sake was so | held in 3,280 | held in 516 |
| P2 past | always | a frame that is past is rejected | held in 110 | held in 37 |
| P2 withdrawn | always | with its node in reach, a take that failed or was cancelled 1 s ahead never fires | held in 591 | held in 7 |
| P2 put_back | always | a withdrawn take that fired is put back on a frame that the history names | held in 82 | held in 58 |
| P2 has_media | always | a take that is not forced never cuts to a level of which nothing came | held in 14,198 | held in 938 |
| P2 forced | always | a forced take never ends as `failed` | held in 1,105 | held in 182 |
| P2 settles | always | in the end every destination plays its last accepted take | held in 882 | held in 693 |
| P3 aligned | always | unmarked essences are within one sample in true capture time | held in 395,120 | held in 177,834 |
| P3 two_clocks | always | the same, where they come from two clocks | held in 286,522 | held in 104,202 |
| P3 stepped | always | the same, around a clock's blip or a step of several together | held in 221 | held in 397 |
| P3 marks | always | a clock mark is never on the picture, nor on a route with one clock unless it jumped | held in 6,058 | held in 8,558 |
| P3 plays | always | routes with two clocks are not muted throughout | held in 1 | held in 1 |
| P4 live | always | `live` means that the wanted sources were output, unmarked, within 3 s | held in 207,556 | held in 31,234 |
| P4 quorum | always | a replica that is cut off, or whose read is unconfirmed, shows nothing `live` | held in 23 | held in 3 |
| P4 stale | always | a node dead for 12 s is `stale`, and so are its destinations | held in 516 | held in 226 |
| P4 stale_soon | always | a process is `stale` after 4 s of silence, and a destination after 2 s | held in 5,181 | held in 955 |
| P4 listed | always | every process and destination is in every list | held in 2,065 | held in 515 |
| P4 recovers | always | after the faults every replica shows every destination `live`, on both planes | held in 654 | held in 654 |
| P4 failed | always | a destination whose last take failed is `failed` | held in 906 | held in 364 |
| P4 cleared | always | it is so only then, and until another take or an acknowledgement | held in 5,188 | held in 633 |
| P4 degraded | always | a destination whose ring keeps losing frames is not `live` | held in 91 | held in 107 |
| P4 is04 | always | IS-04 lists no node that has been dead for 12 s, nor its receivers | held in 7 | held in 3 |
| P4 is04_back | always | in the end it lists them all again | held in 2 | held in 2 |
| P4 dated | always | no confirmed tick, and no salvo, is dated after its own arrival | held in 4,806 | held in 983 |
| P4 history | always | in the end the history agrees with the look-up, and what it says never cut never did | held in 24,349 | held in 4,811 |
| P5 rejects | always | a route to a node that has been cut off for 1 s is not accepted | held in 712 | held in 58 |
| P5 never_fires | always | a rejected take or a dry run never fires | held in 5,911 | held in 1,853 |
| P5 keeps_routes | always | a node drops its routes only when it restarts | held in 17,449 | held in 25,925 |
| P6 shown | always | protection is not `both` once a plane has had no path for 3 s | held in 2,223 | held in 82 |
| P6 lossy | always | nor once a plane has lost packets for 2 s, however new the route | held in 1,004 | no cases |
| P6 late | always | nor once a plane has been too late for the link offset for 3 s | no cases | no cases |
| as-run true | always | a line that says a take played has the ring's from, to and frame | held in 38,766 | held in 2,931 |
| as-run meanwhile | always | a line that is read during the run is as true of the ring | held in 6,362 | held in 541 |
| as-run whole | always | every cut in a ring has its line | held in 38,675 | held in 2,567 |
| as-run asked | always | a look-up names the source of each level that a take sets, even while it waits | held in 30,717 | held in 5,136 |
| undo played | always | an undo goes back to what the ring had before that salvo | held in 127 | held in 35 |
| cancel no_frame | always | a take is given no new frame after its cancel | held in 4,997 | held in 1,258 |
| cancel cut_off | always | at a node that is cut off it is `cancelled`, even past its frame, and `unconfirmed` | held in 7 | no cases |
| cancel stops | always | a take said to be cancelled, and not `unconfirmed` or `fired`, never cuts | held in 8,244 | held in 723 |
| cancel answer | always | 200 leaves no route standing or `fired`, nor `unconfirmed` past its frame | held in 3,859 | held in 343 |
| cancel lasts | always | a route that was `cancelled`, or `fired`, stays so | held in 4,203 | held in 370 |
| cancel fired | always | a take is `fired` only if it cut | held in 41 | held in 33 |
| cancel settles | always | in the end a route is `unconfirmed` only if its node restarted | held in 3,903 | held in 396 |
| shed when_full | always | a replica with a quorum answers 503 only while 64 requests may be waiting | held in 231 | no cases |
| shed spares | always | it still takes cancels and look-ups | held in 46 | no cases |
| shed no_trace | always | a request that got 503 spent no id | held in 274 | held in 13 |
| drain in_use | always | a node is never both drained and needed by an accepted take | held in 17 | held in 1 |
| drain known | always | no replica denies an added process that is to be drained | held in 1 | held in 1 |
| drain enough | always | two replicas, or both planes' cores, are never drained together | held in 1 | held in 1 |
| edit same_answer | always | resends and look-ups of a change, lock or drain agree with its first verdict | held in 785 | held in 196 |
| edit listed | always | a confirmed read lists just what the accepted changes have added and not removed | held in 164,634 | held in 7,228 |
| edit plays | always | an added destination plays its first route, in a ring of its own | held in 78 | held in 13 |
| edit ids | always | an id never comes to mean another source or destination | held in 81 | held in 18 |
| edit in_use | always | no change removes a source that is routed or being taken, or a locked destination | held in 162 | held in 24 |
| edit taken_up | always | in the end there is one edition for each accepted change, and no process is behind | held in 3 | held in 3 |
| edit voters | always | a replica that replaces another comes to vote, and the other ceases to | held in 1 | no cases |
| edit stops | always | a removed process ends | held in 74 | held in 10 |
| lock rejects | always | a route to a locked destination is rejected, unless it overrides | held in 377 | held in 25 |
| lock holds | always | no take that stands changes a destination that has been locked for 1 s | held in 3 | held in 1 |
| lock lifts | always | a route meets a lock only while there is one | held in 589 | held in 61 |
| lock cancels | always | a lock cancels the destination's takes that are over 1 s ahead | held in 78 | held in 1 |
| lock withdraws | always | and those at a node that is cut off; none that missed cuts long after it | held in 5 | no cases |
| wall clock | always | a timecode names the frame at which a clock on the wall, in UTC, reads so | held in 1 | held in 1 |
| warns black | always | a take that removes the picture is warned of it | held in 1 | held in 1 |
| hostile refused | always | a hostile request gets an answer, and is not accepted | held in 28 | held in 28 |
| hostile survived | always | after them the replicas start again, and take a salvo | held in 1 | held in 1 |
| old refuses | always | a registry whose disks all went back takes nothing for a node that knows more | held in 6 | held in 6 |
| old recovers | always | it names `fabric recover`, after which it takes salvos again | held in 2 | held in 2 |
| no crash | always | no process ends by itself, or refuses a documented fault | held in 1 | held in 1 |
| P1 prompt | timing | a take that missed fires or is replaced within 2 s, or 3 s after a fault | held in 15,853 | held in 2,978 |
| P2 accepts | timing | a route is rejected for any other cause only near a fault that may explain it | held in 20,566 | missed 108 of 4,240 |
| P2 one_frame | timing | a salvo cuts at one instant everywhere, with no fault or one replica's | held in 42 | held in 37 |
| P2 cancel | timing | a take cancelled at shorter notice never fires, if its node was in reach | missed 4 of 2,079 | missed 9 of 290 |
| lock whole | timing | a lock or cancel before its frame stops all of a salvo that requires all, or none | held in 70 | no cases |
| P3 clean | timing | with no fault, every frame is clean: there, unmarked and on time | held in 171,672 | missed 1479 of 145,235 |
| P3 unmutes | timing | a clock's mute ends within 2 s of the last fault of a clock, router or its nodes | held in 438 | missed 6 of 1,642 |
| P5 plays_on | timing | every frame is clean while the registry is down or out of reach | held in 97,840 | missed 2572 of 47,979 |
| P5 held_fire | timing | a take that a node held before it was cut off fires on its frame | held in 24 | held in 8 |
| P6 hitless | timing | every frame is clean while one router or link is lost | held in 161,199 | missed 7472 of 37,105 |
| edit hitless | timing | every frame is clean while the plant is changed | missed 467 of 146,508 | missed 360 of 28,335 |
