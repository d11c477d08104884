# What a start may decide by itself

A process that starts has a file, a folder, and nobody to ask. Twice it guessed what the operator meant.

## A reboot enacted a draft

A start after a crash already ignored edits. A reboot stops cleanly, so it read the file, with none of `apply`'s checks. The earlier page said that it could not be told from an operator's restart.

| Option | Verdict |
|---|---|
| Enact an edited file only with a flag | The least code, since the notes of the last run would go. But it breaks the documented restart, and a unit has nowhere to put a flag for one start |
| A flag in the units, to ignore edits | It protects only our units, and `systemctl restart` could no longer run a new file |
| Run `apply`'s checks at the start | They need the routes, which a host without a replica does not have |
| Record the kernel's boot id at a clean stop | **Chosen.** It can be told after all. It works under any supervisor, and the documented restart is unchanged |

An operator who stops the plant, reboots and then means to run a new file gets the warning that a crash gives, with the step to take.

## An empty host founded a second plant

A replica used to call itself `untried` until it had heard a node, and others discounted its quorum. A host with a node of its own was then indistinguishable from a plant that had been started afresh.
Now the log gets its first entry only once every host of the file has been heard to run that file, or the operator has said `--new-plant`. Nothing can be confirmed before that, so nothing is lost when the host moves.

The processes still start, because hosts answer through them: if `up` itself waited, no empty host would ever answer another.

**What failed.** At first a host counted as founded only by its own `edition.since`. One that had a log but not that file, restarted with another host off, was never confirmed. The log's first entry is itself the record.

A restore on an empty host still plays, but is not confirmed until all have answered, so that host still moves to a plant that returns.
