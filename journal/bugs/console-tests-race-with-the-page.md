# Tests of the console that race with the page

After `console.Accounts` had failed by chance, a model read the tests of the console, the API, editions and HTTP for more such causes. None of those below had been seen to fail unprovoked. No assertion was changed or removed.

| Test | Cause | Change | Forced |
|---|---|---|---|
| `console.Overrides`, a lock that the page has not shown | A reading of the locks that began before the test held them up could still bring the second lock. | It waits until a reading is held. Each begins only when the last has ended. | With readings 200 ms late, the old test failed and the new one passed. |
| `console.Cues`, the time outlasts a change of view | The list can show the countdown before the take has its answer, and only the answer empties the time. | It waits for the preset to empty. | With the answer 1.4 s late, the old test failed and the new one passed. |
| `console.Cues`, a salvo saved again | The details can show the new revision before the list does. The list then replaces their buttons, perhaps under a click. | It waits for the list. | No |
| `console.Operations`, two tests | They typed or clicked while the Save dialog might still be open. | They wait for it to close. | No |
| `console.Breakaways`, a level that is off | Its set-up take was not awaited. | It is. | No |
| `console.AddedReplica` | The page may ask the added replica again after the test has read its errors, which would fail `tearDown`. | It leaves the page first. | No |
| `editions.EndToEnd.Secrets`, the authority | It wants more than 5 takes in a time that two timers of 1 s set. Under ASan there were 8 or 9, so a slower machine would have too few. | It waits for two takes in each of three states, which is stricter. | No |

## Runs

| Conditions | Result |
|---|---|
| Before the changes, each of the 42 suites once under ASan, with the driver, the browser or the plant stopped for up to 150 ms about once a second | All passed but `Demo` (below). |
| After them, each console suite once, with random delays of up to 0.7 s in the page's requests, their answers and the driver's commands | All passed. |
| Each console suite once under ASan, with stops of up to 300 ms | All passed but `FractionalRate`, on an edit that was then withdrawn (below). |
| Each changed suite five times, three of them under ASan | All passed. |
| `http_test` without its four slow tests, 121 times, with stops of up to 120 ms | All passed. |

The machine was busy throughout, so these runs say little of races that need a quick one.

## Wrong guesses

- `console.Demo` failed because SIGSTOP and SIGCONT end the `sigtimedwait` in which a replica that was killed from the console stays dead. It came back after 1 s, not 10 s. A host's stall does not do that.
- `console.Operations` asks for an undo straight after another operator's take. Undo skips that destination even before the take has cut (10 of 10), unless the take was scheduled.
- `console.Editions` applies straight after a take. `apply` waits for that to settle.
- `console.FractionalRate` indexes an as-run log that starts empty, but the line is there once the source is active (30 of 30). An edit that expected one line failed, since a take has one for each level.
- Once a take is reported as cut, `wanted` has it (30 of 30).
- `console.LongNames` might cut one plane with its button and the other by itself. Its alarms stay in sight then too.

## Left as it is

`editions.real` failed in one of six release runs, on a machine that other work was overloading. Its `expect` at 7 s wants `live`, and found an output `degraded`. `--timing ignore` excuses a missed limit, but not an unmet `expect`. Two more of those runs were inconclusive, and three passed. To excuse it would loosen the drill.
