# CI in lanes

**Problem.** A cold `.ci/run` took 47 minutes on 32 cores, and panels, gateways and codecs added a third more code. For over 30 of those minutes about three
cores worked: five plants ran at once, seven more ran alone, and nearly all ran again under ASan. About 430 suites ran in real time, and any could fail by chance.

**Result.** A cold run with lanes, and ASan still built by GCC, took 1,599 s. Another build shared the machine for its first five minutes. That was too near 25 minutes, so ASan moved to Clang.

| Stage of that run | From second | To second |
|---|---|---|
| style, then tidy | 0 | 512 |
| release: build; simulations | 0; 522 | 522; 700 |
| ASan: build; simulations | 0; 673 | 673; 933 |
| real time: release; ASan; TSan | 933; 1,360; 1,544 | 1,360; 1,544; 1,599 |

The other figures here are from a 32-thread machine that other work was using, at load averages of 30 to 90.

## Real time

| Option | Result |
|---|---|
| More plants at once, on any CPU | Tried before: [seventeen stalled each other](steady-tests.md). |
| Only 20 real suites in CI | About 4 minutes, by estimate. But a fault that only real processes show could land. |
| Plants beside the builds, on other CPUs | Not tried. It would save most, but a build's writeback stalls the replicas' syncs. |
| CTest's `PROCESSOR_AFFINITY` | Does nothing in Debian's CTest: a test that asked for 3 CPUs had 32. |
| **Resource groups and `taskset`** | 0.8.0's 1,440 unit and real-time tests took 462 s, where the release stage had taken 17 minutes. None failed, in one run. |

Those suites took 3,000 s between them, and a plant kept 0.6 CPUs busy on average, counting only the processes that were waited for. Lanes of two CPUs would save about 100 s more. We kept three, since one
chance failure costs a whole run. The suites that ran alone now have eight CPUs, and seven short ones still run alone.

The product sizes itself by its affinity mask, so a lane changes what a test covers:

- With one CPU it starts no helping threads, and their tests skip themselves. So a unit test has two, and `runtime_test` four, which gives two threads for pacing.
- `up` leaves a CPU free for the replicas only if it has six. Only the wide lanes meet that rule.
- `editions.real` was inconclusive in a lane of three on that busy machine, and CTest shows that as skipped. Each drill that can be inconclusive has a wide lane.

CTest starts whatever fits. Left to itself it ran the wide tests last, and the run ended with `independent.Promises` alone for most of two minutes. So wide lanes go first.

Twelve plants still run under ASan in CI, as do the small ones of `launch_test`. The others, and all plants under TSan, are in `scripts/soak`. The price is that a memory
fault which only they reach is found by the soak, and not by CI. CI's searches stay in it, as each takes under 20 s but one. The soak searches 20,000 new seeds.

## Compiling and simulating

CPU seconds to compile one unit of six files with GCC:

| Unit | `-O2` | `-O1` | `-Og` | Only parsing | ASan `-O1` | ASan `-Og` | ASan `-O0` |
|---|---|---|---|---|---|---|---|
| `tests/registry/core` | 47 | 37 | 32 | 22 | 76 | 52 | 51 |
| `tests/node/edge` | 31 | 25 | 17 | 10 | 72 | 41 | 35 |
| `src/registry/core` | 14 | 12 | 13 | 11 | 25 | 17 | 18 |

So the tests' own code is now compiled at `-O1`, or `-Og` under a sanitizer. The libraries keep their level. Sanitizers compile 16 files as a unit instead of a whole
folder, since `tests/registry/core` alone had taken 352 s.

CPU seconds to run one simulation, `clock.Jitter.AfterARerouteLeavesNoMute`:

| Build | Seconds |
|---|---|
| Release | 0.8 |
| GCC with ASan and UBSan, the test at `-O1` | 12.2 |
| the same, the test at `-Og` | 13.0 |
| the same, and `src/clock` at `-O2` | 10.8 |
| GCC with the test at `-O1`, and two frames of stack kept for each allocation | 11.9 |
| **Clang with ASan and UBSan, the test at `-Og`** | 5.2 |

The `asan` preset now uses Clang. Its folder is 2.4 GB instead of 6, and its UBSan at once found an offset from a null pointer that GCC's lets pass.
The release build and TSan stay with GCC.

## Caches

They do nothing for a cold run, but much for a second checkout.

- With `CCACHE_BASEDIR`, a second checkout's units hit after preprocessing, since unity files hold absolute paths. A unit that uses `FABRIC_SOURCE_DIR` misses, as it must.
  In three test programs and their libraries, no object or list of dependencies named the other checkout.
- clang-tidy takes 2,800 CPU seconds for everything. A folder's pass is now kept under a digest of its sources, headers, flags and checks.
- Precompiled headers were not tried. They could save part of the parsing above, but ccache shares them only with loosened checks.

## Wrong guesses

- That the sanitizers' time went on allocation, or on the optimiser's level. The profile is flat, and only the compiler mattered.
- That CPUs of its own shield a test. A virtual machine also stalls as a whole, and two runs failed so:

| Run | Time withheld | What failed |
|---|---|---|
| cold, ASan by Clang: 687 s for the stages that need only CPU, and 468 s for the release build's real time | not noted | `cli.HandOver`, whose processes were all held up by over 90 ms beside suites that fill fresh memory. Two more runs beside them had 1.2 and 0.4 s withheld, against none alone, but passed |
| warm, with seven short suites run alone: 1,014 s | 451 s in the release build's real time, and 82 s in ASan's | `nmos_node.Pairs`, by a 504 in its clean-up; `launch.two_hosts` under ASan, whose drill was inconclusive |

The stalls are the likely cause of all three, but that is not proved. Whether full lanes make the host withhold more was not measured.

## What stalls the machine

Whole stages lost 150 to 500 s to the host while most CPUs were idle, and the stages that filled every CPU lost about 20 s. Two causes were measured.

**A halted CPU is slow to wake.** During the release build's real-time tests, a loop of the lowest priority ran on every CPU in alternate spells of 5 s. A probe on each CPU woke every 5 ms.

| Twelve or thirteen spells | Wake-ups late by over 1 ms; 5; 20; 50 | Time withheld |
|---|---|---|
| CPUs left to halt | 8,952; 3,473; 432; 33 | 51 s |
| kept awake | 2,637; 826; 47; 2 | 19 s |

Most of both came in the first four spells, so this is a small sample. A bare probe on a calm host showed no difference. `scripts/keep_awake.py` is that loop.
Its time counts as idle for a drill, which would otherwise take it for another program's work and excuse more.

**Freed memory goes back to the host.** Touching huge pages took 50 ms a gigabyte just after they were freed, and 2,400 ms fifteen seconds later, with single faults of up to 11 ms.
Three of the failures came in the first seconds after a stage that had freed tens of gigabytes, or beside sanitized unit tests, which do so all the time. That the one causes the other is an inference.
CI now pauses before the first real-time stage, and runs the sanitized plants apart from the sanitized unit tests, on six CPUs each.

With the loops alone, a run lost 62 s in the release build's real time and passed it. It failed `console.Demo` under ASan, whose plant was swamped on three CPUs, so that the lead moved between the test's reading and its click.

The next run was cold, had other builds beside its first stages, and took 1,884 s. Twenty seconds into the release build's real time the host withheld 180 s in 15 s, loops or no loops, for no reason that we found.
Only the independent check failed, and [rightly](picking.md#two-false-answers). The sanitized plants passed, with 6 s withheld.
