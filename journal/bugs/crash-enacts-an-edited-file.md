# A crash enacted an edit that `apply` had refused

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** With one replica under its service unit, the file was edited to drop a source that a locked output played. `apply` refused. The
replica was killed, its unit restarted it, and the output lost its route for good.

**Cause.** The unit starts a process with the same words after a crash as after a stop. A lone replica is a quorum, so its start on the edited file
was a restart of the plant.

**Fix.** A process keeps a note of its edition, which only a clean stop removes. If it finds the note, and its file is edited, broken or gone, it runs
the noted edition or a later one of that plant. It still follows a quorum that runs the file.

**Cost.** One durable write at the start of a process that runs without `up`. To restart a killed process on a new file, stop it once more or delete
the note. A reboot after a clean stop still reads the file, since it cannot be told from an operator's restart.

**What failed.** Two other ways were considered and dropped. `--as-kept` in the unit would leave no way to restart on a new file. To refuse a new file
while other processes run the old one would break `systemctl restart` of all units, whose stops and starts overlap.

**Test.** `Crashes` in `tests/app/launch/several_hosts.py`.

## Three ways round that fix

Each was found by a model that tested it and had written none of it.

| How it showed | Cause | Fix |
|---|---|---|
| After a power cut, `up` enacted a refused edit. | It kept no note. | It keeps one, with the file's path. A start that fails leaves the note as it found it, so a supervisor's retry enacts nothing, and a file that cannot start can be mended. |
| One of a host's three replicas had stopped cleanly before the power cut. It started on the edit, and the other two followed. | Each read only its own note. | A replica that starts on an edited file, and finds that one beside it has crashed, gives a note to each that is down. Otherwise one that started later would withhold its vote. |
| A `fabric restart` was refused for the edit. At its next crash the node started on the edit, and stayed black. | The successor wrote the note before it was refused. | A successor leaves the note alone. |

**Cost.** One durable write as `up` starts. A replica that has crashed and stays down keeps those beside it from restarting on a new file, until its
note is deleted. They log that.

**Tests.** `PowerCut` and `Crashes` in `tests/app/launch/several_hosts.py`. All five new cases failed without the fixes.

## What those fixes broke

The first and last were found by models that tested them and had written none of them. The others came from going through the states of `up`'s note.

| How it showed | Cause | Fix |
|---|---|---|
| After a crash and a start that failed, no edit could mend the file. | Every failed start kept the note, and the warning did not name it. | A failed start keeps it only if it ignored edits. The warning says what to delete. |
| An edit that renamed the host was ignored with no warning. | The warning came after the check for the host. | It comes first. |
| A failed start with another file let the next start enact the edit. | It removed a note that was not its own. | It removes only its own. |
| A host that had crashed, and missed the replacement of every replica, stayed black despite the applied file and `--join`. | To ignore edits, it skipped asking the plant. | It asks, by its own edition and then by the file, and keeps any later edition before it judges the file. |

**Cost.** A start after a crash, with an edited file, waits for those answers: a few seconds if hosts are unreachable.

**Tests.** Four more cases in `PowerCut`, and two in `ComingBack`. All failed without the fixes.

## A crashed host that starts first

A model that tested the operator's tools found that it asked only once. If the plant did not answer just then, the host stayed black, since it went on asking only
replicas that had gone. Now, until it has joined, it asks the other processes too, and starts again once one shows that the plant has run its file. A host that had stopped cleanly
does the same. With a file that was never applied, the plant must still answer at its start.

**Test.** `test_so_it_does_if_it_starts_before_them` in `ComingBack`, which failed without the fix.

The next tester started such a host with `--join` while the plant was paused. `up` stored the edition that it then learnt, but its node knew none of the new replicas, and stayed black.
Now `up` starts again if the first edition that it learns keeps none of its replicas (`test_or_by_a_join_that_answers_only_later`). A process that runs without `up` was not tried.
