# Changing which replicas vote

A dead replica could come back only at its old address, and any other change stopped the whole plant. The log was written for one or three
fixed replicas, and its [start-up rule](log.md) leans on that: a restarted replica is trusted again only by a majority without it, or by a vote of *everyone*.
With changing voters, a replica on an old disk does not even know who everyone is.

## Options

| Design | Verdict |
|---|---|
| The plant's edition is the membership | No. Replicas take an edition up at different moments, so two majorities need not overlap. |
| Membership beside the ballot, outside the log | Not built. It changes the stored format, and an old disk would lose it independently of the entries that prove it. |
| One replica at a time, in the log | Not built. It needs the same stored entries, and several steps where a lost site wants one. |
| **A joint entry, then a final one** | Built. The log steers toward the plant's list by itself, so whatever list it is given, safety is the log's alone. |

The entries are the log's own, marked by a leading zero byte, which no protobuf message has. A snapshot carries the last as its first piece.
The store is unchanged, and an earlier log simply has none: the plant's replicas vote until the first leader records them. Process ids are the replicas' numbers, and those
start again when a plant restarts with another file. So each record names the first edition, and one from another is ignored.

**Leavers go first.** The first plan swapped old for new in one step, once the newcomer had caught up. Until then the dead replica is still one of "everyone", and a power cut
would wait for it for good. So the voters shrink to those who stay at once, and grow later. Two voters of whom both must run are no worse than three with one dead, and survive a power cut.

**A removed replica stays until it is dismissed.** Other removed processes stop after 2 s. If a replica that stays has died unnoticed, the leaver's vote is the only way to finish.

**Never one voter.** An old disk that says "I alone vote" elects itself. So a plant cannot go to or from one replica on air.

## What the model found

`models/seats.pml` has four replicas, any of which may restart, once with any earlier disk.

The old rule proved every voter at once after a unanimous vote. That is right with fixed voters, because any rival took part in that vote. During a change a rival may be a
newcomer that the winner has never heard of. It holds a vote for a later term from the replica that has since lost its disk, gets a second from a replica that has voted for the winner but has none of its
entries yet, and overwrites what the winner committed. I suspected this on paper, and the model shows it in 22 steps (`HASTY_VOUCH`). Now nobody is proven until every voter holds the winner's first entry,
which costs one round trip after a power cut.

| Terms, entries, restarts | Change | States | Result |
|---|---|---|---|
| 2, 3, 1 (the tests) | replace | 2.9 million | none broken |
| 3, 2, 1 | replace | 6.4 million | none broken |
| 3, 3, 1 | replace | 60 million, by hash | none broken |
| 3, 2, 2 | remove | 11 million, by hash | none broken |
| 3, 2, 3; and 2, 4, 2 | replace | 228 million each, by hash | none broken, but **cut short** at 9 GB |

Only the row of 60 million was run again after a leaver was allowed to begin a change, below. The model does not cover five voters, or two changes in a row; the search does.

I also worked through letting four of five unproven replicas elect, so that a power cut with one dead would not wait. It has the same flaw, needs the same cure, and
tolerates one bad disk where five of five tolerate two. It would not help a plant that has lost two with a site. Not built.

## What the search and the drills found

| Found by | Fault | Cure |
|---|---|---|
| the log's search, seed 1572 | The list changed so often that no voter stayed. The leader had no heir, and never began. | A leaver may append the joint entry, and hands over after it. |
| `replace-replicas-worse` | After a power cut two replicas started on the first edition. Their logs named voters that their plant lacked, and the edition that named those was in the unapplied log. Nobody could ever lead. | The entry carries the commit index, so a restart applies that far and takes the edition up. |
| `replace-replicas`, seed 9 | A take was planned for three voters 20 ms after the plant shrank, while the log still had five. It missed. | The planner asks the log. |
| `replace-replicas`, a quarter of 100 seeds | With only three of five in reach, takes missed. An unreachable replica counted as no distance away, so the leader thought its own hints late. | Only those in reach count. |
| real processes | Every node crashed dialling the newcomer, whose ports its table lacked. The simulator has no ports. | The table follows the edition. |
| real processes | Growing to five was refused, because newcomers counted toward the majority that had to be in touch. | Only voters count. |

The log's search passed 9,000 seeds with 61,700 changes and 49,000 spoiled disks. It then passed 300 with the joint rule taken out, so it proved less than it seemed to.
It now splits the network just as an entry of a change leaves, which fails 8 of those 300, and the real rule passes 3,000.

One wrong guess: a tenth of takes missed whenever a newcomer was the only follower, and I looked for the cause in its pushes. The simulator had built its edition with another time of making, so it
took the log for another plant's. It now fetches the edition, as `--join` does.

## Five replicas

A follower of three commits by itself, since it and the leader are a majority. The leader now says so in each message, by its own latest voters: a follower that judged by its own could be
two changes behind. With five it waits for [another follower's word](bugs/commit-of-five-waits-for-an-election.md) or the leader's, and its reads for the leader's own round trip. On the drill's plant, with 6 ms round trips, the median salvo took 24 ms with three replicas, and 25 to 28 ms over runs that had five for a third of the time.
