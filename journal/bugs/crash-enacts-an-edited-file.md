# A crash enacted an edit that `apply` had refused

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** With one replica under its service unit, the file was edited to drop a source that a locked output played. `apply` refused. The
replica was killed, its unit restarted it, and the output lost its route for good.

**Cause.** The unit starts a process with the same words after a crash as after a stop. A lone replica is a quorum, so its start on the edited file
was a restart of the plant.

**Fix.** A process keeps a note of its edition, which only a clean stop removes. If it finds the note, and its file is edited, broken or gone, it runs
the noted edition or a later one of that plant. It still follows a quorum that runs the file.

**Cost.** One durable write at the start of a process that runs without `up`. To restart a killed process on a new file, stop it once more or delete
the note. A reboot after a clean stop, and any start of `up`, still read the file: neither can be told from an operator's restart.

**What failed.** Two other ways were considered and dropped. `--as-kept` in the unit would leave no way to restart on a new file. To refuse a new file
while other processes run the old one would break `systemctl restart` of all units, whose stops and starts overlap.

**Test.** `Crashes` in `tests/app/launch/several_hosts.py`.

**Still open.** After a power cut, `up` enacts an edit that `apply` had refused. `PowerCut` in the same file shows it, and is expected to fail. No fix was tried.

**What a second model found.** It tested this fix, and had written none of it. If one of a host's three replicas had stopped cleanly before the power cut,
it starts on the draft and replaces the kept edition, and the two that crashed then follow it. That is open, and no fix was tried (`launch.SeveralHosts.PowerCut`).
