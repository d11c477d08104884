# Fixing 0.5.0

**Problem.** Release 0.5.0 passed 1,402 tests and its independent check. Yet about an hour of testing on real processes, by models that had written none
of it, gave 147 scripts that each showed a bug. [bugs/](bugs) has a page for each cause.

## What found bugs

| Way | What it gave |
|---|---|
| New testers on 0.5.0, in the parts that nobody had tried | 27 bugs, most in hand-over, two-leg inputs and the operator's tools |
| New testers on the half-fixed code | 26 bugs: 8 in the core, 11 in clients and connectors, 7 in the operator's tools |
| Testers who read a group of fixes and tried to break it | 25 bugs, of which 14 were made by the fixes |
| New themes in the seeded search | Each fails on 0.5.0, from 3 of 40 seeds (`slow-commit`) to all (`lagging`). They are drawn from seed 500,000,000 on, so that older seeds keep their scenarios. |

After the first pass 145 of the 147 scripts hold, and [3 of 20,000 fresh seeds](bugs/three-fresh-seeds.md) fail. Folders and backups of 0.3.0 and 0.5.0 open whole.

Every tester found something, most within 15 minutes. So more remain.

## What went wrong

- **Fixes that removed a mute or a split made worse bugs.** Following a slow creep of delay played misaligned frames as `proven`. Holding a salvo back
  until its link had room let an earlier take cut over a later one. The tests and the search passed both. Only a tester who read the change found them.
- **The check of upgrades found a regression that nothing else had,** only because its plant has an audio delay that is no whole number of packets.
- **A first fix often covered the script and not the kind.** Stray quotation marks in sheets took three, and `--in` went from late to early.
- **A truer status shows other bugs.** Once `protection` was judged frame by frame, the search found a plane whose word of the clocks is held back by noise.
- **Drills at a margin fail by chance.** `starved-node` failed twice after changes that only moved its timing, and each time there was a real bug behind it.
  An expected failure that rests on one coincidence of noise can pass in the same way, and must then be replaced.

## The second pass

It began from the expected-to-fail tests, with new testers beside the fixers, and then gave each group of fixes to another tester, up to three times over.

| Testers | Bugs | Made by a fix of this pass |
|---|---|---|
| Three, on the first pass's code | 35 | |
| Four, on the first fixes | 35 | 12 |
| One, on the fixes of those | 6 | 4 |
| Three, on the last round of fixes | 19 | 13 |
| One, on the fixes of those | 3 | 2 |

- **The simulator hid that a fix did nothing.** Real processes prune the plant, and the guard for a site's silent uplinks read what was pruned. Its drills passed.
- **Order took three tries.** Each rule for who waits behind whom was right for its script and wrong beside an undo, an election or a lock.
- **A slower true answer broke its callers.** The final 404 outlasted the command line's patience, and the first cure for that let frozen replicas hold a cancel for 8 s.
- **Two old reports were the tools' own fault.** [The lost changes](bugs/slow-write-outlasts-its-fault.md) had been truly replaced, and the lab had started every successor on one CPU.
- **Two-leg inputs are the least settled part.** Each tester found more there than anywhere else, since a leg's sender must be judged from content alone.

At its end 145 of the 147 scripts hold, the four AMWA suites have 57, 74, 62 and 56 passes and no failure, and [9 of 100,000 fresh seeds](bugs/nine-fresh-seeds.md) fail.

## The third pass

Eight testers found about 70 bugs, about 20 of them made by that pass's fixes. The simulator now prunes plants, and the last wide excuses were narrowed.
At its end 146 of the 147 scripts held, the AMWA suites had 57, 74, 61 and 56 passes, and none of 30,000 fresh seeds failed.

## The fourth pass

| Testers | Bugs | Absent before this pass |
|---|---|---|
| Three, on the third pass's code | 24 | |
| One, on the first fixes | 7 | 4 |
| Three, on those and the next | 26 | many; not counted |
| Four, on the fixes of those | 32 | 12 |
| Four, on the fixes of those | 20 | 13, from the last fixes alone |

- **The number of finds never fell.** What changed is what they need: at first one plain request, and at the end mostly two or three features at once, such as a lock, a
  scheduled saved salvo and a cancelled override; or a recovery, an absent node and a repeated cancel.
- **Four places gave nearly all the late finds:** saved salvos beside locks, adoption after a recovery, spares that are given another stream, and inputs with two legs.
  Each has to infer what happened from what is left. Each fix added a case to the inference, and the next tester found the case beside it. A new design should record the fact instead.
- **CI refused the pass once, and did not keep the name of the test.** The suite passed when it was run again. Running every test with real processes over and over on a busy host
  then showed [a real loss of packets](bugs/first-big-picture-loses-packets.md) behind a failure in one run of twenty, and faults in the tests themselves
  ([of the web](unsteady-web-tests.md), [of hosts](unsteady-host-tests.md)). One green run of 2,000 tests says little about the next. `.ci/run` now ends with the names of the tests that failed.

Just before its last four small fixes, a model that had written none of it ran the 147 scripts: 145 held, and one of the other two did when run alone. The AMWA suites had 57, 74, 61 and 56 passes.
The lost pass is the price of keeping a spare's last stream off air. Three recorded loads, with 15,141 requests and 224 faults, broke no rule.

## Not reached

- The simulator has no third-party devices. Only tests with real processes, and the independent check, have them.

## What the fixes cost users

These were the costs of 0.6.0 against 0.5.0.

- On `match-day`, about 6% more CPU, which is within the spread between runs, and a small salvo takes 1 to 4 ms longer.
- A salvo can be later by the way between two replicas, or behind other salvos' backfill. Takes pause for two commits when a replica is removed.
- A lock or cancel at a silent node waits a round trip more. A take whose media cannot arrive fails 2 s and a link offset later.
- A replica may hold four times the history's limits, where it held twice.
- A site with two source nodes and a link offset under 32 ms has about 800 more clock datagrams a second on each link.
- About one start in 1,500 of a sender with random timestamps and no RTCP is muted, and must be restarted.
- A take can wait behind an earlier request for its destination: one commit, or up to 1 s for a node that has just gone silent.
- A salvo that would crowd out another's backfill cuts up to its link offset and four frames later. A take whose source is near on one plane alone waits for the other.
- A cancelled take keeps its capacity until its node confirms. With routers down, a take must fit whichever come back first.
- A site that loses its uplinks in both planes mutes its own two-clock audio for about 0.44 s. A reroute of both its uplinks mutes two frames. A router link with a round trip over 30 ms has about 200 more datagrams a second each way.
- Draining a router takes 0.7 s longer, and a replica 0.4 s. `apply` waits for one more disk write.
- A first leg that joins late with its own SSRC protects 0.5 s later. Nodes keep their audio delays in `DIR/delays`.
- A replica that has just started, stalled or rejoined listens for 1.5 s before it judges a drain or an `apply`. A node that relies on DNS-SD registers 1.5 s later.
- A site with two source nodes and a destination of several levels has about 200 more datagrams a second each way on its uplinks.
- A take that brings two out-of-step spares together starts with about a link offset of marked silence. One that wakes a spare cuts about 0.5 s later. A take or activation that starts a spare's stream also waits for its audio delay. A restore cuts a destination that it routes to a spare about a link offset after the others.
- For about a second, while a lock or cancel of an all-or-nothing salvo that left a spare is undecided, an activation may get 500, "ask again". A destination that a restore takes off a spare is marked until it cuts, if that spare gets another stream.
- The registry keeps four IS-05 activations of each receiver, where it kept two or three. A backup lists the last two, where it listed one.
- A node asks a replica about each registered sender that it has taken, up to 16 a second. A take of a `"*"` source waits about a link offset after its sender changes.
- Sound that one spare picture holds is marked beside a second that it is out of step with, even if only a third stream shows that. On a node with many spares it can be marked [needlessly](../docs/known-issues.md).
- On a locked input, a step forward that reaches its two legs at different times can misalign a frame or two. It could shift lip sync for good.
- A step of the first leg's timestamps by under half a frame can cost one black frame.
- A step that puts one foreign camera's clock right by under a frame does not change where shared sound is marked, until that stream starts again.
- An input with two legs compares eight more packets of each picture that comes in a burst, and twice as many of one that is paced.
- A brief cut both ways in every plane mutes two-clock audio for up to a link offset and two frames more. Cutting both of a source site's uplinks for 10 to 50 ms mutes up to 3 to 5 frames at 50 Hz, even on a link offset that lets the media be repaired.
- Two-clock audio on a single plane that loses 0.5% to 5% of its messages, on busy hosts, has about 5% more frames muted.
- About one in 40 brief one-way cuts of both of a site's uplinks mutes five frames of two-clock audio.
- Without `up`, a link port that another program holds is reported 2 s later.
- What a swap frees on a full link cannot be taken for about 0.3 s.
- A hand-over takes one input buffer longer, and a start up to 1 s longer while other hosts are unreachable.
