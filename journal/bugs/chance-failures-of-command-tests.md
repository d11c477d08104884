# Looking for chance failures in the tests of commands and hosts

A model looked for races in the real-time tests of `tests/app`, `tests/e2e`, `tests/independent`, `tests/host` and the real drills. It found none worth a change, so no test and no product code was changed.
With so few runs of each test, one that fails once in a hundred could well have been missed.

## Runs

A run is one CTest test, or chosen cases of one. They ran on six CPUs of a busy machine. Many of the plain ones are short unit tests.

| Kind | Runs | Failed |
|---|---|---|
| Plain: release, ASan and TSan | 446 | 0 |
| ASan, with the driver paused for 20 to 200 ms about every 2 s | 39 | 0 |
| The driver, one process or all of them paused for 20 to 150 ms as often | 89 | 2 |
| `test_a_clean_stop_leaves_no_gap` under ASan, with up to 2 s between the replicas' stops and starts | 10 | 0 |

## The two failures

- `cli.Status` saw `degraded`, with 5 lost frames, just after its check had passed, and so found a column that it did not expect. That takes a loss of frames which is reported between two commands.
- `launch.two_networks` counted 7 marked frames in `test_trouble_with_one_peer_stays_with_it`, whose subject is that none is marked. The pauses are the likely cause, but that was not traced. Without them the case passed 18 times of 18.

## Wrong guesses

| Guess | What was seen |
|---|---|
| `cli.HandOver`'s stalled-disk case could pass by chance, or fail in other words. | It failed as expected 9 times of 9, 4 of them with pauses. |
| `cli.Limits.Exports` is near its limit under ASan. | The whole test took 19 and 20 s. Its salvo has 60 s. |
| An export just after a start could miss the horizon. | It passed 20 times of 20 with pauses. |
| `runtime.ControlFanOut` finds no free ports now and then. | Once in 24, but only with many tests in one process, which keeps every test's claim. CTest gives each a process and a network of its own. |
