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
