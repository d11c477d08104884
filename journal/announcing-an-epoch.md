# Announcing an epoch

A restore or a forced recovery is one write on one disk, and news of it makes the other replicas give up their logs. That write can fail, hang, or be followed
by a crash. Meanwhile the others elect a leader and carry on.

| Option | Against |
|---|---|
| Reload the log when the write fails | It leaves a hung disk and a crash, and reads from a disk that has just failed. |
| With a quorum, make a restore an ordinary entry | A second way to restore, and recoveries still need the first. |
| Write a mark once the first write has ended in time | The mark's write can hang too. |
| **Announce between the two writes** | A round trip more. |

The epoch's first entry says where the replica's log had ended. Its second entry is appended a round trip after the announcement, and the replica serves only
once that is on disk. So a disk with only the first entry has confirmed nothing in the epoch, and one with the second has told whoever could hear.

- **The write fails.** The local log goes back to what it held, from memory. The replica stays proven, since its disk has not changed.
- **It ends within 6 s.** The epoch is announced while the operator still waits.
- **It ends later, or the replica starts on it.** The replica asks the others for their standing. If any has a quorum or a fuller log, that one has all that this
  replica had committed, so this one starts empty and catches up. If a proven majority has neither, or everybody, nothing can be undone and the epoch goes ahead.

Always giving a late epoch up was the first idea. But after a recovery from the only disk that is left, that would empty the only log.

Before it decides, the replica asks the others to refuse proposals. That is no part of the rule above, since it lapses by a timer. It only keeps them from confirming
changes that a restore which succeeds would set aside.

What remains is the stated cost of forcing: a replica that has no quorum answers `accepted`, and the others lose what they accept until they hear of it.
One that has a quorum [waits for it](bugs/cut-off-restore-loses-later-takes.md).

A model that tested this found that a late epoch never began if the others were gone for good, since nobody could consent. The survivor cannot tell dead replicas from ones that have carried on
out of its reach, but the nodes can: a replica that none of them hears confirms no take. So their word now stands for that replica's consent. While a node is silent too, the survivor says that it waits.
The test is `FailedRestore.ALateOneBegins*`.
