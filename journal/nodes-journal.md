# A node's journal, and periods of the plant's time

## Problem

Seven known issues of wrong media came of guessing what a node had aired, or how far the time had got. A node's disk had only [eight bytes for each cut](noting-aired-takes.md).
Its outages were in memory, and were dropped 5 s after the replicas had *heard* them, whether or not they could write.

## The journal

`DIR/aired/NODE` is a row of numbered entries with checksums. Each has what changed: timelines with their locks, settings, salvos' headings, cuts, and the entries of the `OutageJournal`.
The thread that plays out only encodes changes, 2,000 takes at a time. Another thread folds them, appends over zeros, and writes the sum afresh when those run out or a write has failed.

| It records | So that | Test |
|---|---|---|
| timelines, and how far the node had followed the log | a node starts from them if the log has lost that position | `GoneBack`, `OnlyTheNodesDisk` |
| which takes it held, and which aired | a cue that came due while it was down must still find its media | `DeadNode.ItsCue*` |
| a digest of each cut: its frame, and the flows before and after | a cut that its node died before reporting is on record as `cut`, on its frame | `UnheardCue.IsOnRecord*` |
| starts, stops and lost frames, until most replicas have stored them | they outlast a restart, and replicas' full disks | `NodesJournal`, `RestedLog` |

**When to start from it.**

| Option | Against |
|---|---|
| at once | It would air routes that a lock, cancel or restore has changed since. |
| whenever the registry is of another life | A plant could not be reset by emptying the replicas' folders. |
| **when a replica with a quorum says that the position is lost** | Replicas that all return empty still give a node that restarts its first routes. |

Before a recovery, the journal then comes in as a push, and the node is estranged like one that had run throughout. After one, [it is adopted first](#what-was-done-about-them). Until the replica can tell, it sends the node nothing.

**A cue on trial.** The node starts on it, and reports nothing of it until its media comes. If after a second only the earlier sources have come, and [a witness](#a-witness-for-a-dead-source) says that its source has been absent since its frame, it misses, and fails as any take does.
Starting on the earlier sources and cutting later would air them in the common case.

A twin tries no cue, since the other may have aired it.

**Syncs.** A cut was synced at most every 200 ms. Now the node rests for nine times as long as the last sync took, and 200 ms at most. A cut in that window is still lost with the power: `DeadNode.KnownIssue`.
Only a cut that waited for the disk could close it. What the extra syncs cost a replica on the same disk was not measured.

**Numbers on the wire.** A report's page has its numbers, and each grant says up to which the replica holds them, and has stored them. That replaced the node's list of unanswered pages, its guess that
silent replicas had died before writing, and a second list for starts and stops.

**Wrong guess.** A recalled start was first entered as `started`. `TroubledLog` showed that this ended the node's `unheard`, though that run had died unheard. It now only shows that the registry served.

## Periods

The log's dates cannot show a jump forward, nor one back that is shorter than the wait between two entries. But each clock knows when its time was founded.
An entry now states that when it has changed, or that its leader has seen the time leap. Either opens a period, as does a date that goes back.

| Question | Was | Is |
|---|---|---|
| Did a dead node's cue come due before the jump? | a replica's memory of having run through its wait | its own period reached its frame |
| May a far cue have aired? | only if some date showed a jump | also if it is of an earlier period, until its node is heard |
| Did a setting come due, or only a wrong date pass it? | unknown | it keeps its time if the plant is back on the time that it was made in |

The second has a price. After the whole plant has restarted, a cancel of an older cue is `unknown` while its node stays away. The cue does not air.

## Rolls

No node has any word of an output that a change of file drops while that node is dead. So each entry that changes the file also gives the as-run log a *roll* of the outputs, which ends the outages of those that it lacks.

| Option | Against |
|---|---|
| keep the outputs in the ledger, and file the difference | It is written whole every second, and each replica would notice at another time. |
| a reminder of each silence every minute, as for runs | 9,000 items a minute while a plant is down, and an answer that is wrong for up to a minute. |
| **an item from the entry** | A recovery's is only in memory until it is written: `OtherFile.KnownIssueARestart`. |

## What is not done

The as-run log is not a plain copy of the journals, and a gap is still a time and not a missing number. Accounts, silences and rests say when nobody heard a node, which no journal knows,
and earlier releases' files need them and the search for removals to give the same lines. So the folders grew. To shrink them, convert those files once as they open.
A node that is cut off, and restarts under another file, drops its untold outages, since their ids no longer hold. That time is `unheard`.

## An independent test

A model that wrote none of this ran the trials' plant of 11 real processes, killed nodes and replicas around cuts, cues, cancels and locks, and spoilt one node's journal.
It compared the rings with status, look-ups and the as-run log. Most cases ran once. The causes are guesses from the code.

| | Steps | What was seen | Without the trigger |
|---|---|---|---|
| 1 | A node dies with a cue, and a sound journal. The replicas return from disks that lack the cue, and are recovered. The cue's frame passes. It is cancelled (504), or its output is locked. The node returns. | It starts on the cue, which had never aired, and stays on it, through the lock. The result is `resumed`. Three runs of three. [The manual](../docs/recovery.md#while-a-node-is-away) says that the take is stopped or put back. | Right if the replicas keep their disks, or the cancel and lock come before the frame. |
| 2 | A cue airs for 2 s while the replicas are down. Its node and its source's node die. The journal has the cue and not the cut: its disk was full when the node started, or read-only, or the file is old or has a bad byte. The source returns 5 s after the node. | The node plays the earlier source for good. The look-up and the as-run log say `failed`, "so the old sources play on", of a cue that aired. | Right with a sound journal, and with none. |
| 3 | The same, but the source stays up, and the output is locked before the node returns. The journal is full, read-only, old, truncated or gone. | The locked output starts on the earlier source. The answers say `unconfirmed`. This is `DeadNode.KnownIssue`, with no power cut and no bound on the window. | Right with a sound journal. |
| 4 | A node starts on a full disk. A cue in its journal is then cancelled (200), and another output is switched and locked. The node restarts, and the replicas return from old disks, and are recovered. | The cancelled cue airs, the other output goes back, and its lock is gone. Every disk was behind, so P1 does not cover this. | Right with a sound journal. |
| 5 | A node gets the journal of another plant that runs the same file. | That plant's outages enter the as-run log: a clean output is `marked` for over 5 s, on a source that it never played. No wrong source aired. | Right with its own. |

**Likely causes.** In 1, `Agent::resume_from_journal` starts on a cue that is past before the registry can apply the cancel or lock that it has kept, and the cue then counts as played.
In 2, `Journal::recall` takes a cue with no cut for one that did not air, though nothing shows that the journal was still being written at the cue's frame. In 2 to 4, a node that cannot write only logs an error, and leaves the stale file in place.
In 5, `Journal::open` checks the file's digest, and not the life of the plant.

**What held.**

- With the registry up, cuts, cancels and locks came out right after a restart with a full disk, or with a journal that was old, noise, corrupt in its first entry, or another node's.
- No stale journal aired after a restore, after a rebuild from a backup, or once a recovery had adopted the node.
- With a sound journal, a node kept its routes and its cancel when the replicas went back. An outage while the replicas were stopped was entered after the node's restart. If the journal had lost it, that time was `unheard`.

A disk that fills under a running node does no harm at first, since the node writes over zeros that it has in hand. It fails at its next start.
The first batch ran twelve plants on four CPUs, which made outputs `degraded` and spoilt some timings. Each fault above was seen with five plants or fewer.
Twins, hand-overs, changes of the plant file, jumps of time and real power cuts were not tried.

**Format 5.** The build that released it wrote the four `format-5*` folders in `tests/independent/stored`, and was killed. Each opens whole. The eventful one gives the same as-run lines at all three replicas.
A folder holds no keys, so CI sees only each venue's status. Once, with the old keys, a venue that had joined the old build dialled in to the new one, and another joined with the old build's invitation.

**Format 6.** The five `format-6*` folders were made in the same way, by 5102bbfb, and each opens whole. The fifth holds picked salvos, bookings in four states, and two fallbacks.
The replicas were killed before the second fallback, so only a node's journal has it, and it must reach each replica's as-run log.

## What was done about them

| | Cause | Change | Left | Test |
|---|---|---|---|---|
| 1 | The node played from its journal, and was adopted afterwards. A cue that it had started on then stood, as one that had cut before the cancel or lock. | If the grant is of a later epoch, the node takes only its position and settings from the journal, and offers the timelines as its holdings. It starts on the push that follows its adoption, as any node does. | Nothing. Before a recovery no push will come, so the grant lists the locked outputs, and the node starts on none of their cues that had not aired. | `LostCuesThatAreDue` |
| 2 | A missing cut was taken as proof, whatever the state of the file. | Any byte but zero after the last sound entry makes the file *stale*. It then has no position and no timelines. Its cuts and outages still count, since they are facts. A file in a folder that cannot be written is stale too. | An old copy with no damage, which [needs a witness](#a-witness-for-a-dead-source). | `UnheardCue` |
| 4 | A failed write left the file as it was. | The node marks it stale, by overwriting its last zero, which needs no room. Failing that, it removes the file. Removing it at once would lose cuts that 0.8.0 kept. | Its routes then go back with the replicas, as with no journal. | `JournalFileOnDisk` |
| 3 | No disk has the cut. | The known issue now says so. | All. | `DeadNode.KnownIssue` |
| 5 | Outages are told before the node knows the registry's lineage. | The replicas ignore them while `journaled` is of another lineage, and the node drops them as it enters an era of another. | A stale journal states no lineage. | `NodesJournal.ThatOfAnotherPlant` |

**The price of staleness.** An entry that a power cut has torn looks like damage. That start then has no timelines from the journal, and tries no cue, as in 0.8.0.

On real processes, once each, 1 held, and 2 held with a full disk, a read-only one and a bad byte. The script for 4 stopped at its recovery, which was refused since no node was estranged.

## A witness for a dead source

A node that died before its cue leaves the same bytes as one that aired it and then had its disk set back. The first cue should fail if its source is absent, and the second must stand.

| Option | Against |
|---|---|
| trust the journal | An old copy put the earlier source on air for good, and recorded an aired cue as `failed`. |
| drop the trial | It brings back [black for a cue whose source is absent](bugs/restarted-node-airs-an-absent-source.md), which takes only a crash. |
| take the silence of the source's node as proof | One that is cut off from the replicas sends on. `ButNotOneThatMayHaveAired` is that case. |
| **ask how long the source has been absent** | With no witness the cue stands, and is black until its source comes. |

A starting node lists the flows that it awaits. The grant says for how long each has been absent without a break, by its own node's word, or since that node's neighbours have all lost it.
A cue fails only if that reaches back to its frame. There is no such word of another region's source, or of one whose node has restarted since, such as the output's own.

The same word lets a fallback play at once. A node that restarted on a dead source was black for 1.3 s, and in simulation is now so for five frames at most.
Falling back on three lost frames alone would have put a slate on every output whose source is slow to start, and kept it there for 2 s.

## What the seeded search found

Of 12,000 seeds, 30 charged the log, the history or a fallback.

| Seeds | Charge | Cause | Change |
|---|---|---|---|
| 26 | `unlogged_outage` | Skipped frames took the route of the frame after them. That has none if its fallback is black, and the log drops losses with no route. | They take the crosspoint's route then. |
| 1 | `unlogged_outage` | Every replica lost power in the plant's first second, after a write that had no account of a node. They were soon back, and vouched for that time. The node had died meanwhile, with no account to end. | A watch is resumed only if the file has an account of every node, or was closed cleanly. |
| 2 | `no_fallback` | The judge missed a restart of 10 ms, which was over before the first skipped frame was due. | It looks from the last frame's writing. |
| 1 | `false_history` | The judge took a take's latest frame for its cut, though it had cut sooner on an unheard pick, and so expected the wrong undo. | It uses the frame of the cut. |
