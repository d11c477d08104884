# What CI costs

A cold `.ci/run` must fit in 90 minutes on two cores, and was thought to take over 80. All figures are CPU seconds on a shared 32-thread
machine at load averages of 10 to 60. The same work costs up to twice as much when the machine is full, so compare only within a table.

**Where it went.** We compiled every sixteenth source in several ways, and scaled up to all 391.

| Way | Seconds | |
|---|---|---|
| release, `-O2 -g1` | 1,260 | |
| only parsing | 827 | two thirds of it, nearly all in library headers |
| no debug information | 1,280 | we had expected a gain; `-g1` is already free |
| `-O0` | 1,070 | |
| ASan and UBSan, `-O1` | 1,982 | |
| the same with `-Og` | 1,505 | not taken: it would slow simulations that are already ten times slower there |
| clang-tidy | 2,566 | the largest part. No check takes over 13%: each walks every library header again |

The tests are small beside that. In a release build those without real processes take about 400 s of one core, and the others 270 s on two.

**One unit for each folder.** Parsing the folders that have several files, each as one unit, took 188 s. Only seven names clashed.

| Side by side, with the sanitizers | File by file | As one unit |
|---|---|---|
| `src/api`, 23 files | 163 | 60 |
| `src/clock`, 13 files | 23 | 9 |
| `tests/judge`, 4 files | 43 | 32 |

The whole sanitizer build then took 1,570 s on a full machine, without the benchmarks and fuzz targets that it never ran. All of clang-tidy took 900 s.

- clang-tidy gets a folder's files copied together, not included, because its checks for unused things look only at the main file.
  A `using` that one file leaves unused is now missed if a later file of its folder uses the name.
- The release build stays file by file. It shows that each file includes what it needs, and keeps an edit's rebuild small.
- We did not try precompiled headers: they do nothing for clang-tidy's walk, and ccache needs loosened settings to work with them.

**A cold run on two cores,** with no compiler cache, in two halves from fresh clones. Other work shared those cores, at load averages up to 50, and the
run was suspended now and then for benchmarks: for about 13 minutes of the first half and 11 of the second.

| Stage | Minutes | CPU minutes | Result |
|---|---|---|---|
| release build, 840 tests, and lint (7cd14d0) | 60 | 54 | two tests failed |
| sanitizer build (41af85d) | 26 | 22 | |
| its 779 tests | 15 | 13 | one failed |
| ThreadSanitizer, 66 tests | 4 | 2 | passed |

All three failures were real plants that were suspended as they ran, and each passed on two cores when left alone. The sum is 104 minutes, or 80 without the suspensions,
and 92 of CPU. So two cores that do nothing else should take about an hour. That is still an estimate: we have had no such cores.

## Side by side, on 32 cores

The stages ran in turn, and took 27 minutes. Tests that wait for real time used a few cores each, and the builds and the linter left cores idle as they ended.

- Style comes first, since it takes under half a minute and needs no build.
- Both builds, clang-tidy and the simulated tests then run side by side. clang-tidy has a build folder of its own, so that two Ninjas never share one.
- Tests that wait for real time come last, alone. We did not overlap them with builds on other CPUs, though that would save most: a build's writeback stalls the replicas' syncs, and one unsteady test costs a whole run.
- A test counts as real-time unless it is labelled `simulated`, so a new one is safe by default.
- No check was dropped. Sampling the kept seeds under the sanitizers was considered, and is not needed: all the simulations there take about 2,500 CPU seconds.
