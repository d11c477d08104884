# The replicated log

All real-time figures here were taken on a shared 32-core virtual machine, and are indicative only.

## The problem

The registry must lose nothing that it acknowledged, even when a replica returns with an old disk, and a take must outlive its
leader within 300 ms. Earlier measurements had libraft 0.15 lose an acknowledged entry to a stale tail, and both it and etcd 3.4
lose 300 to an old disk beside a lagging peer. Random kills found neither. The salvo protocol also wants something that neither
offers: a follower that knows an entry is committed one hop before the leader does. So the log is our own Raft, of about 1,700
lines, behind `log::Log`.

## Decisions

| Choice | Instead of | Why |
|---|---|---|
| the leader tells followers what it has synced | telling them only what is committed | saves a follower a round trip (5 ms) before it can push to nodes. At first the leader synced before sending, which cost a second sync |
| a read waits for all that the leader has synced | the commit index, as in the Raft thesis | a follower may have answered for an entry that the leader does not yet know is committed; planted, the usual rule fails at seed 4 |
| every message carries both nonces, a stamp and an echo | separate messages for reads, leases and liveness | one mechanism confirms reads, dates quorum contact so that a delayed message cannot look fresh, and replaces a leader that can send but not hear |
| no stored vote: a replica never votes in a term read from disk | `votedFor` | with an old disk, a former leader could win the same term twice on its voter's repeated vote |
| followers stand in a fixed order, 76 and 98 ms after silence | random timeouts | with two candidates, chance only adds delay. Simulated at 2.5 to 3 ms one way, a new leader is ready in 95 ms at the median and 105 at worst, of 200 |
| snapshots in pieces that take turns with entries | one blob | the disk's queue is in order, so one blob would hold up every take behind it |
| a replica that cannot write goes silent and retries | exiting, or restarting as unproven | it needs no operator, and keeps its vote for when space returns |

The start-up rule costs availability: with one replica down, a restart of another stops new takes until both are back.
That case cannot be told from the old-disk loss, so we took the cost and added forced recovery.

## SQLite or LMDB

`experiments/log-store/run`, 3,000 durable appends a cell, three runs (the first before `secure_delete` was turned off).

| Entry | SQLite p50 / p99, ms | LMDB p50 / p99, ms |
|---|---|---|
| 100 bytes | 0.15 / 0.55, 0.18 / 11.98, 0.13 / 0.58 | 0.25 / 0.66, 0.28 / 0.75, 0.21 / 0.50 |
| 12 KB | 0.16 / 1.73, 0.17 / 1.96, 0.14 / 1.44 | 0.47 / 1.19, 0.30 / 1.01, 0.29 / 0.85 |

SQLite in WAL mode syncs once a commit and LMDB twice, which shows in the median. LMDB has the better tail: SQLite's worst were 96 and
109 ms, against 17, and we did not find out whether checkpoints or the machine's other users caused them. We chose SQLite because it
checks its own structure and reports a corrupt file as an error, where LMDB follows whatever it has mapped. If sync tails ever show
in take times, look here first.

## Against etcd

`experiments/etcd-log/run`: one gRPC client, puts on schedule for 8 s, three processes, real syncs, no added delay. Ours runs on the
product's runtime and store. etcd 3.4.23 has 10 ms heartbeats, an 80 ms election timeout and pre-vote.
The first version lost: its p99 was 3.3 and 6.8 ms at 600 and 6,000 puts a second, against 2.3 and 3.9. The [latest figures](figures-0.4.md#the-log-beside-etcd)
are ahead on every count, but twice as good only on cores, and at 6,000 a second only in one run of three.

**Where a commit's time went,** from timestamps in the three processes, at 600 a second. Median and p99 in microseconds, one run each with other work paused.

| Part | Syncs in a row | Overlapped (with the larger checkpoints below) |
|---|---|---|
| from gRPC's thread to the leader's disk thread | 37 + 35 | 50 + 43 |
| the leader's sync | 156, 362 | 239, 511 |
| from its end to the start of the follower's | 196, 315 | -58, 110 |
| the follower's sync | 195, 436 | 235, 434 |
| until the follower knows | 48, 100 | 50, 206 |
| until the leader knows | 99, 185 | 120, 208 |
| all of those | 789, 1,264 | 703, 1,019 |
| as the client sees it | 980, 1,510 | 1,000, 1,430 |

The machine's speed drifted by half within minutes, which the unchanged parts show. So the gain of each attempt is known only roughly.

| Attempt | p99 at 600 and 6,000, ms | Cores | Outcome |
|---|---|---|---|
| Checkpoints by bytes, old snapshots dropped in steps, and pieces made off the disk's thread | 1.51, 2.51 | 0.53, 2.63 | Kept. One commit in 70 had paid for a checkpoint. |
| The write-ahead file lengthened on opening | 1.38, 2.81 | 0.47, 2.72 | Kept. It helps only the first thousand commits: the leader's sync at p99 went from 362 to 324 us, and the follower's from 436 to 329. |
| Entries sent while the leader syncs | 1.17, 1.98 | 0.63, 2.59 | Kept. It costs a second message when traffic is light. |
| Checkpoints a quarter as often | 1.43, 2.27 | 0.77, 2.74 | No gain. |
| etcd, in the same two minutes | 1.49, 2.27 | 1.85, 4.77 | |

The harness changed too, for both sides: the client has a completion queue in place of callback threads, no timer slack, and no search for deadlocks, which Debian's Abseil makes at every lock.
Our server answers from one thread. Those costs were not the log's.

**Why not twice.** Half of etcd's p99 was 0.75 ms. The client and gRPC take 0.2 to 0.3 ms at the median, and one sync 0.3 to 0.5 at p99. That leaves almost nothing for the
nine wake-ups between threads, at 35 to 50 us each. With syncs turned off, on a busy machine, the median was still 1.0 ms. CPU time is those wake-ups too: the nine largest entries in a profile at 6,000 a second
are the kernel's switching and waking, and its notice to the disk. Writing to a peer's socket from the main thread would save two wake-ups. It was not built, since TLS and the order of hints and entries both rest on one thread writing.

**Overlapping the syncs.** A follower must still know a commit a hop before the leader. So it counts an entry only when the leader's word that it has synced has also come, and acknowledges it only then.
Under load that word travels with the next entries. Early entries have a field of their own, which a follower of 0.2.0 skips and then asks for again; replicas with and without the change passed all four trials together.
`models/startup.pml` has the unsynced entry, and loses a commit with `-DONE_DISK`. 20,000 seeds of the log's search passed.

Our first version was safe, but failed `salvo-failover` on 7 seeds of 12. When the leader died during its sync, the next leader committed the entry, too late for its frame, and the salvo was renamed.
Before, it had died with the leader and been resent. Followers now drop such entries before an election, and all 12 pass.

A later reading found a hole that the model and the search had both missed. The leader's word is its read index. A handover that ran out of time moved that index to the end of the log, synced or not,
which was harmless while only synced entries were sent. Now a write that outlasted the handover was acknowledged without the leader's disk. The handover therefore waits for that write, and a stuck disk ends it.

Two earlier runs at load averages of 35 and 65 had shown ours ahead (p99 18 and 24 ms, against 26 and 27). They measured the scheduler. In one,
over half of our puts at 6,000 a second failed, probably at a change of leader: the driver keeps to the first, and our log does not forward.
Three more rounds, on a host that withheld 90 to 100 CPU seconds in each two minutes, gave a p99 of 11 to 41 ms for ours and 5 to 92 for etcd, and could not tell any attempt from another.

## What the checks found

- **The model, at three terms.** With two terms spin passed. With three it elected a leader unanimously from a vote cast *before* another
  voter lost its disk, and overwrote a committed entry. We had assumed that any three votes for one term were enough. The code was safe only
  because a canvass is sent once, to the nonces known at that instant. That is now a stated rule, and `-DANY_NONCE -DTERMS=3` shows the loss
  without it. With it, 3 terms and 4 entries pass (33 million states, 200 s). The model has no messages in flight; the simulation covers those.
- **The fuzzer,** within seconds: a forced recovery during a snapshot's build let the snapshot overtake the state being restored, and crashed.
  Ten minutes more (1.1 million inputs) found nothing else.
- **Reading the code:** a recovering replica announced its epoch before syncing it. Had it died then, all three would have dropped their logs.
- **The seeded search** found nothing in 20,000 seeds (11 million entries acknowledged, 141,000 disks spoiled), so we planted six bugs.
  It caught three within four seeds: any majority elects, a stale tail counts, reads use the commit index. It missed three in 1,500 seeds:
  an unproven replica's copy counts, proof needs no commit, and an earlier term's entry commits on two copies. Each of those now has a scripted test.
- **On real processes,** 44,000 salvos passed through two snapshots with no election and none refused, and left 7 MB a replica.

## Recovery

The first design kept the survivor's log and let the registry put the nodes back to match. That is consistent, and wrong for a live
plant: recovering from a lagging replica would have switched programmes back to old sources. Recovery now adopts what a node plays
wherever the node has seen later entries. For the same reason nodes refuse a registry of another lineage until an operator starts a later
epoch. Before that, three emptied replicas would have cut a playing plant to its first routes, unasked.

A backup is routes by name, not a snapshot: it can be read, survives an edit of the plant file, and stays small.

## The old-disk drill

It passes 60 simulated seeds, and fails with `P1 forgotten` when replicas trust their disks. Its first version sent a salvo to any replica
while one had a full disk, and expected acceptance; that replica rightly answered 503, so the salvo now goes to the leader.

Of two real runs, the one without real-time scheduling on the overloaded machine failed, with cuts on frames that the judge thought unnamed. Stopping
routers and nodes by hand, unknown to the judge, gave the same. For the five such cuts that we traced, the registry's log held an entry that
renamed the take to exactly that frame, so the judge had missed the renaming: it stopped looking salvos up too early, and has been corrected.

## The store, read against SQLite's manual

We read `src/store` against the pages on pragmas, corruption and power-safe overwrite of SQLite 3.40, and then watched its syncs from a test.

| Mismatch | What a power cut could do | Now |
|---|---|---|
| SQLite syncs its own folder, but not the folders above | Lose a new plant's whole data folder, on every replica at once. ext4's journal hides this. | Every folder up to the root is synced on opening. |
| A commit written but not synced by a killed process is read back as if durable | Take back entries that the restarted replica had counted as its own | The files are synced before they are read. |
| A corrupt log was renamed with no sync, and without its rollback journal | Pair an old journal with the new file | All three are moved, and the folder is synced. |
| `journal_mode` can fail silently, and `FULL` is not durable in the default mode | Undo the last commit | `EXTRA`, which in WAL mode is the same one sync. |

We kept SQLite's assumption that a write harms no bytes outside its range, and the manual now states it.

## Limits and small rules

Up to 20,000 entries, or 64 MiB, may await commit. A snapshot is taken every 20,000 entries or 16 MiB. With five replicas, followers also tell each other what they hold, so a commit does not wait for an election.
A restart with another plant file changes the voters in one step, so its first election needs every new voter.
