# Simulation, drills and the seeded search

The promises are about rare orders of events: a leader that dies between two sends, a disk that comes back old beside a
lagging peer, a clock that drifts for 50 minutes. Real processes meet these by luck, and never twice. So the product's own
state machines also run in seeded virtual time, and one drill file drives either runtime through `lab/harness`.
All times here were taken on a shared machine.

## Choices

| Question | Chosen | Passed over |
|---|---|---|
| Where faults act | at the receiver, in one class that both runtimes use | a proxy process a link: a second kernel crossing for every batch, and a second model to keep true |
| The event queue | an inbox a process, and a scan for the next wake-up | one global queue of packets: live traffic and clock messages wake nobody, so they need no place in it |
| What a seed is | the text of a plant file and a drill file | a stream of random calls: a kept seed would change its meaning whenever the generator did |
| Running seeds | a forked process each | threads: one failed assertion would end the search |
| Taking out a defence | a macro that is `false`, and one extra program with those files compiled again | a second build of the whole tree, or an option in the product |
| Linearizability | a search over orders for each level of each destination, with takes, cancels and frames coming due as steps | one search over the whole plant: levels are independent objects, so checking each is enough |

Only the chosen designs were built. The scan is 0.9% of a small plant's profile.

## What it costs

| Run | CPU time |
|---|---|
| 13 processes, 300 s | 1.8 s |
| the same, 50 minutes, with the machine's load at about 60 | 44 s |
| Larkspur's match day | 7 to 11 s for each simulated second, in 1.5 GiB |
| one seed of the search, about 9 simulated seconds | 0.16 s of one job's time (2,000 seeds on 10 jobs in 32 s); 0.34 s under heavy load |

We expected the simulator's own bookkeeping to be the limit. It is about a tenth; the rest is the product's packet path.

The two runtimes agree closely. `tests/drills/every-event.jsonl` gave the same 138 marked frames, for the same four causes, in
both, and take times within 6 ms.

## The drills on real processes

Twelve ran at once, on 32 cores shared with builds (load average 23 at the start and 81 at the end), with `--timing judge`. All passed, none was inconclusive, and no frame was
misaligned or lost without a fault to account for it.

| Drill | Seconds | Frames | Clean |
|---|---|---|---|
| `leader-handover`, cut short | 120 | 24,000 | all |
| `-root`, `-boundary-step` | 45, 40 | 9,000, 8,000 | all |
| `-source-step`, `-asymmetry` | 60, 40 | 12,000, 8,000 | 94.2%, 87.3%; the rest marked for their clock |
| `clock-queues` | 58 | 34,800 | 93.4% |
| `salvo-failover` | 117 | 7,051,200 | all; none of 26 big salvos failed, and the slowest took 240 ms |
| `salvo-failover-worse`, `salvo-order` | 30, 17 | 1,800,000, 13,600 | 98.5%, 99.7% |
| `cut-off` | 122 | 97,616 | 89.3% |
| `router-loss` | 84 | 100,800 | 98.1% |
| `old-disk` | 44 | 8,800 | all |

## What the search found

The first 5,000 seeds had 37 failures. With fixes in between, later runs had 1 in 4,000, 1 in 12,000, 2 in 10,000 and 1 in 10,000.
Of seeds 1,000,001 to 1,100,000, four failed. On the way to 0.3.0, eight of over 100,000 more failed, two by the product's fault and six by the judge's.
The last full run, seeds 6,000,001 to 6,100,000 at 41752ae, took 650 s with 14 jobs and had one failure, 6015137. With that fixed, seeds 7,000,001 to 7,030,000 all passed at cbc927e, and 8,000,001 to 8,030,000 at 0528c6f. Each cause is kept in `tests/drills/found/`.

| Seeds | Where | Fault | Fix |
|---|---|---|---|
| 112, 122 | playout | With no fault at all, two-clock audio was muted now and then. A clock's confirmation rides on later packets, and had to reach the frame's end. A node that sends one packet a frame confirms that two frames later, where admission allows 8 ms. | Pictures and data need confirmation only through mid-frame. |
| 3376 | registry | A resend reached a follower just before the first entry did, and was answered from that entry. A cancel had already been acknowledged, so the route went from `cancelled` back to `accepted`. | Every resend's answer waits for a quorum. |
| 462 | registry | A leader was paused between confirming a read and answering it. It used the old log with the new time, and showed a scheduled take that had since been cancelled as wanted. | A read uses the time at which it was asked. |
| 3053 | registry | That fix was wrong for a replica whose clock locked during the read: it used time zero. | It asks again. |
| 20587 | test signal | While a clock made up for a 2 ms step it ran 0.75% fast. The signal carried true time across a 4 ms packet at the nominal rate, and one clock's essences looked 22.6 us apart. | True time is read for each millisecond. |
| 1011, 1070 | judge | It excused a frame by its first mark alone, so a lost picture beside audio muted for its clock was an offence. | Each level is excused by its own mark. |
| 3022, 4521, 47293 | judge | Two takes named one flow and frame, one fired and one missed, and both were held to have fired. | A take has fired if all of it shows, or nothing else explains the cut. |
| 57, 506, 645, 756, 2033, 3550, 12511 | judge | A cut-off node fired a cancelled take, which overrode one that it had missed. The registry put it back to the missed one, and the judge knew only of put-backs to the source before. | It follows those too. |
| 1289 | judge | A forced take cut on its frame, one frame before its backfill got through a clumping link. The judge excused marks after a forced take only where the source was absent. | That one frame is excused while a fault lasts. Waiting for a source that is known to be present would be kinder, and is not done. |
| 42491 | search | A delay of 3.9 s on control messages outlasted its own end, and the run was over before the node could catch up. | Scenarios run on until the last delayed message has come, and the judge is told as much. |
| 1007199 | judge | The leader and a node both started behind a one-way queue, so both clocks were behind. A take cut on its named frame, which was due 6 ms before the request in true time and output after it. The judge saw a cut that nobody had asked for. | A request explains a frame that is output after it. |
| 1069904 | judge | A cut-off leader held up a cancel, so that take fired. A renamed take had the same flows and first frame, and the judge put the cut down to it and saw a split. | A cancelled take may account for the cut, under a fault. |
| 1074695 | clock | A clock that had stepped while cut off became root. | See [clock jumps](clock-jumps.md#what-the-fixes-uncovered). |
| 1085018 | judge | A source 14 ms ahead shifted the due times that the judge reads from payloads, so a true `live` seemed to come after a take. | Status is allowed such a step, up to the link offset. |
| 1106071 | registry, node | A node fired a take and was restarted, while two replicas were down. When the quorum returned, it started on routes from before that take, and later cut to it again on a new frame. It would start on any push, even from a replica that had not yet applied all that was committed. | A node starts only on a whole set of routes, which a replica sends once a quorum has confirmed its log. Both halves went in together, so which one this seed needs was not tried. |
| 36226, 2001182, 3107406, 3129683, 4014953, 4100315, 4211806, 900301091 | clock, node | A start behind a queue, and steps beside pauses and restarts. | See [clock jumps](clock-jumps.md#what-a-clock-takes-from-its-neighbours). |
| 4019339, 4024588, 4208472 | judge | A slow disk made a whole salvo miss its frame. One node then restarted and came up on the new route, which the judge dated to that frame, so the others looked split from it. | A restarted node's first route is left out of the test for a split. |
| 900019476 | log | All replicas restarted behind a 72 ms queue. Each round of pre-votes was given up before its answers came, and only real elections backed off, so there was no leader until the queue ended. | Pre-votes for earlier rounds of the same attempt count. Backing off would have slowed every healing. |
| 900008895, 900011094 | judge | It keeps only the worst lateness of a run of frames, so a pause of the destination spoilt the excuse for a source that had stepped ahead. | The pause is allowed for. |
| 900102872, 900119498 | judge | Behind a queue of 44 or 54 ms, a take cut on its frame and the next frame was marked, with slack to spare for live packets. We infer that a dropped hint had left a hole, whose backfill came through the same queue; that was not traced packet by packet. | A flow is excused for as long as the delay after a cut to it. |
| 900400949 | judge | A source started 0.14 s after a queue had ended, while the link was still measured as wide. It went by the safe edge and then jumped, which parted two frames. | A delay counts for a second longer at a start. |
| 4316746 | judge | A cancelled take fired, and another for the same audio and frame missed and was renamed. The judge gave the cut to the second, and saw it cut twice. | A take that was renamed past a cut yields it to a cancelled one that explains it. |
| 4419945 | judge | A cut-off node missed two takes of one source and a later one of its picture, and restarted on the right sum of them. The judge credited the audio to the first alone, and called the second lost. | A start counts for every take that it shows. |
| 6015137 | registry | A replica restarted behind a queue, so its clock was about 16 ms behind. It showed the old source as `live` 13 ms after a scheduled take had cut. | It shows `pending` while a take may have come due within its bound. |
| 900102567 | node | It stepped back and was then paused. Its last frame was dated by the first report to see it, which came after the pause: a false `live`. | Frames are dated when they are output. |
| 900018146, 900024614 | judge | A node stepped while it had no links for 14 s, and the excuse ran out before it could learn of that. | It lasts until a link is back. |

Seeds from 900,000,000 came from a copy of the generator that gave each one a step of over 3 ms or a queue, and one or two kills or pauses of nodes and routers. 17 of over 100,000 such seeds failed.

The three faults in the registry were found by the linearizability check alone: no frame was wrong.
Excusing those put-backs and that forced take was a mistake: both were [the product's faults](withdrawn-takes.md).

## Planted bugs

Each is switched on alone, with `FABRIC_SABOTAGE=NAME build/fabric-lab-sabotaged search --stop-after 1`. The tests run these six.

| Name | The bug | First seed | Seen as |
|---|---|---|---|
| `rename-goes-last` | a renamed take loses its place in the order | 21 | an acknowledged route that never cut |
| `unconfirmed-status` | a replica says `live` without a quorum | 7 | live without quorum |
| `clock-skips-confirmation` | two-clock media plays before a later exchange agrees | 10 | misaligned by 50 us |
| `trust-disk` | a replica votes with whatever disk it finds | 14 | a replica that never shows `live` again; seeds 21, 22 and 38 lose an acknowledged salvo |
| `fire-late` | a node fires a take after its frame | 21 | a cut on a frame that nothing named |
| `lone-push` | only the leader pushes entries to nodes | 40 | split salvo |

At first the search missed `lone-push` in 200 seeds, for two reasons. A simulated wake-up takes no time, so no process ever died
between two sends; now a kill loses the messages on their way to about half the peers. And a split salvo is an offence only when
one replica fails and nothing else does, which a mix of up to six faults seldom gave; now one seed in five is just that.

It still misses some. `always-vouch` survived 500 seeds, and needs the `salvo-late` drill. `resend-cuts-again`, `endless-lease`,
`clock-ignores-path-change`, `no-repair` and `backfill-floods` each survived 200. The search sends no activation to a node, overloads
no link, excuses frames under loss, and is too short for the log to take a snapshot, so those belong to the drills and the log's own tests.

## 100,000 seeds of the widened search

On commit ddeaaf3, seeds 70000000 to 70062499, 70075000 to 70087499 and 70100000 to 70124999. 48 failed, and none of them was mended then.

| Kind | Count | Seeds |
|---|---|---|
| two-clock audio marked with no excuse | 36 | such as 70020311, 70045325, 70060374, 70085477 and 70111037 |
| misaligned; one or two frames in the three that we read | 4 | 70042355, 70080341, 70084487, 70113191 |
| a split salvo | 2 | 70030605, 70052196 |
| frames lost on a long link | 2 | 70009314, 70057428 |
| `protection` wrong: too high, too low | 2 | 70062477, 70042946 |
| the history or the wanted route disputed, among several undos | 2 | 70001278, 70118674 |

`fabric-lab search --first N --seeds 1 --keep DIR` writes each as a drill. We did not find out whether the product or the judge is wrong in the last two.

## Three searches for 0.5.0

Each was of 100,002 fresh seeds of all themes, on six 8-core machines, in about five minutes. No frame was misaligned in any.

| Commit | Seeds | Failed |
|---|---|---|
| 29a7d58b | 120000000 to 120100001 | 12 |
| 27cf4eff | 121000000 to 121100001 | 8 |
| 0baf83df | 122000000 to 122100001, in part | 8 |

The machines were given back before three of the last six shares had been read to their ends. We finished one of those elsewhere, so the results cover about 86,000 seeds.

### Mended

602136 and 77000180 are from earlier searches. Each cause has a drill in `tests/drills/found/`, but for 77000180, whose requests take 3 MB and which has a test of the log instead.

| Seeds | Seen as | Where | Fault | Fix |
|---|---|---|---|---|
| 77000180 | `not_live` | log | A deposed leader with a stale last entry never caught up. Over 256 KiB was waiting, so two messages came together. Both misfit, and the one answer carried the second's complaint, which pointed past the stale entry. We first suspected a limit on the size of a message. | The answer names the earliest misfit. |
| 120011521, 120015538, 120039273, 120062178, 120067591, 120089437 | `protection_not_restored` | node | In the two that we traced, a destination's clock stepped seconds ahead, so its media looked queued. Those notes were dated in the future, and it shed a plane again on coming to that time. | Notes of queues are dropped when the clock goes back. A plane's last loss had the same flaw, and is now never dated ahead. |
| 121016745, 121021822 | muted | clock | In the first, a router came back from a pause of 2 s and spread the testimony that was waiting in its socket. The other clocks had closed and forgotten it. | Testimony that has waited that long is dropped. |
| 602136 | a false reason | node | A take missed because another of its frame lacked media, and the record said that the node was held up. | It names that media. |
| 602136 | `split_salvo` | judge | A take that was cancelled too late cut in place of another. The judge could not order the two. | See [changed tests](changed-tests.md#from-the-last-searches), as for the next two. |
| 120093903 | `unfounded_refusal` | judge | A resend was answered before the attempt that a lock had refused. | It looks back to the first attempt. |
| 121050020, 121067986 | `not_linearizable` | judge | It guessed the wrong source for an undo, after a rename past a later take. | It asks the record which of the possible sources it was. |

### Open

This is the list as of 0.5.0. [The pages on each bug](bugs) say what became of these seeds.

| Seeds | Seen as | What we know | Why it is left |
|---|---|---|---|
| 122029443 | `false_history` | A node restarted on a take that a lock then withdrew, and another take cut on the first frame of that. The record gives the withdrawn take's picture as what played before, and it never played. | [Mended since](bugs/as-run-guesses-after-restart.md). |
| 122057434 | `split_salvo` | A node restarted, and a take that had replaced this one there was withdrawn, so this one got a new frame. | [Fixed](bugs/salvo-splits-at-a-troubled-node.md). |
| 122061866 | `split_salvo` | The leader's disk was slow, the entry came 229 ms late, and one node's clock stepped back 2 s. | [Fixed](bugs/salvo-splits-at-a-troubled-node.md). |
| 121071396 | `split_salvo` | A follower beside the leader died, and the third replica was 3.7 ms away. One node cut, and the other had only the leader's push, 4.6 ms behind time. We infer that the follower's push reached the first, and its acknowledgement never reached the leader. `Transit::entry` counts on the second soonest push, but both of the soonest rest on that follower. | Planning for the far replica adds its round trip to every salvo on such a plant. Writing acknowledgements before pushes would help against a crash, but not a power cut. Neither was tried. |
| 121092920 | `split_salvo` | 0.65 s after a site's partition had healed, a salvo was accepted for a flow that had yet to come over a 175 ms link. The reason given was true. | The judge allows 1 s for mending, whatever the distance. The planner could have seen that the flow was missing. |
| 120037121, 120072779, 121014869 | 1 to 3 frames muted | Two equally late messages were testified as a slip, while another link was dead or could not see. That left no part with most of the clocks. | Withdrawing the slip once the outward messages clear it would weaken what catches a site's step. |
| 120010889, 120027593 | 1 and 5 frames muted | A link objected in the plane that had not confirmed the clock. In the second, that plane's router then paused, so the objection stood. | A late message may be a step. |
| 120014345, 122042255 | 6 and 307 frames muted | In both, a site stepped and its links then queued. In the first, the bound stayed over 1 ms for 3 s. | Not traced further. |
| 121071664, 122008717 | 1 frame of one clock marked | A source node was handed over during or just before a one-way queue. | Not traced. |
| 122040455, 122098547 | 4 frames and 1 frame muted | The first had a blip of 9 us as a router died. The second came before any fault. | Not traced. |
| 99007071, 122027758 | 1 frame late | A source node had restarted, and its links queued one way. The first is from an earlier search. | Not traced. |

88001471, a mute of 2 frames from an earlier search, now passes. We did not find out which change did that.

The misalignment when [a whole site steps](clock-word.md#what-is-left) is also left. It needs word to flow out from the core, which is a new protocol. No seed of these searches drew it.

## A search for 0.6.0

At 9f2cfb48, seven of the 100,000 seeds from 2,400,000,000 failed, and no frame was misaligned. All seven fail at d46ecbc9 too. The open seeds above all passed.
We take five for mistakes of the search or the judge. Those were left as they are, so the seeds still fail.

| Seeds | Seen as | What we know |
|---|---|---|
| 2400010781, 2400045503 | 1 and 4 frames muted | [Fixed](bugs/own-pause-passes-for-a-cut.md). |
| 2400009312, 2400041005 | an `apply` has no reply | An operator sits at a red router. With that room's replica and the other red router dead, it reaches no replica, but the theme expects `accepted`. |
| 2400017025 | 10 frames lost | A node restarted just before both followers' disks stalled for 4 s. It had routes 0.3 s after the stall, by which time its excuse had ended. We infer that the election took that long. |
| 2400034929 | `withdrawn_fired` | A cancel came about 0.14 s before the cut, with one replica 80 ms away, and the node paused just after cutting. The answer was 409, and says that the take had cut and is put back. |
| 2400036204 | `false_history` | Two takes named one frame and both missed it, and the later was undone. The undo went to the earlier one's source, which is right by their order. We infer that the judge expected the source before both. |

With that fix, three of the 50,000 seeds from 2,400,100,000 failed. 2400134600 looks like 2400009312, and 2400144290 like 2400017025. In [2400115289](bugs/root-stands-down-for-anothers-step.md) `both` came back late.

Just before the last three fixes, five of the 30,000 seeds from 2,800,000,000 failed, and none for a misaligned frame. 2800013948 and 2800028763 look like 2400009312.
[2800029428](bugs/routes-come-late-after-a-disk-stall.md) and [the other two](bugs/root-stands-down-for-anothers-step.md) are open.

## An earlier count of seeds and fuzzing

This was the state before the search was widened.

The search did about 150 seeds a second with 14 jobs on a shared machine. The latest run of 100,000 fresh seeds had one failure, and 60,000 more after its fix had none, so fresh seeds may still find more.
Every seed that [has failed](#what-the-search-found) passes, and each cause is in `tests/drills/found/`.

`scripts/fuzz` has 23 targets. Each has run for 10 minutes under ASan and UBSan with no finding, on a shared machine that gave it 3.5 to 6 minutes of CPU,
except that `edge` and `edge_timing`, which sends valid RTP at hostile times, have had about two minutes each on that code.

## Running orders, saved salvos and readings

The search drew no long schedule and no saved salvo, and read the history only at the end of a run. Three themes add those. Each was run for 200 seeds
from 500,000,000 on the product code of 0.5.0, with the present judge. The table gives each failing seed's first violation.

| Theme | Failed on 0.5.0 |
|---|---|
| `running-order` | 14 `lost_change`, 9 `wrong_undo`, 6 `not_linearizable`, 5 `false_failure` |
| `saved` | 62 `unfounded_refusal`, 11 `lost_change`, 1 `stopped_in_part`, 1 `false_live` |
| `readings` | 60 `false_history`, 55 `cut_withdrawn` |

Two more seeds of `running-order` ran out of CPU time. The likely cause is the search for an order, since a fault leaves dozens of its salvos under way at
once. So that theme is no longer checked for linearizability. The simulator does not charge for work that grows with a timeline, so it cannot show a long schedule costing frames. `registry.LongSchedule.*` counts bytes and entries instead.
