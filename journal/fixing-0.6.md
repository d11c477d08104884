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

On the final code 145 of the 147 scripts hold, and [3 of 20,000 fresh seeds](bugs/three-fresh-seeds.md) fail. Folders and backups of 0.3.0 and 0.5.0 open whole.

Every tester found something, most within 15 minutes. So more remain.

## What went wrong

- **Fixes that removed a mute or a split made worse bugs.** Following a slow creep of delay played misaligned frames as `proven`. Holding a salvo back
  until its link had room let an earlier take cut over a later one. The tests and the search passed both. Only a tester who read the change found them.
- **The check of upgrades found a regression that nothing else had,** only because its plant has an audio delay that is no whole number of packets.
- **A first fix often covered the script and not the kind.** Stray quotation marks in sheets took three, and `--in` went from late to early.
- **A truer status shows other bugs.** Once `protection` was judged frame by frame, the search found a plane whose word of the clocks is held back by noise.
- **Drills at a margin fail by chance.** `starved-node` failed twice after changes that only moved its timing, and each time there was a real bug behind it.
  An expected failure that rests on one coincidence of noise can pass in the same way, and must then be replaced.

## Not reached

- The independent check draws none of the new kinds. It was only made stricter, in two places.
- Three excuses that a second reader called too wide are still in: a plant has filled its CPUs at 45%, refusals for link offset on drawn plants are not
  judged, and the first show sends its salvo until it is accepted.
- The cause of the independent check's rare failure was not looked for beyond the bugs fixed here. It passed each of the few runs that were made.
- The AMWA suites were not run again.
