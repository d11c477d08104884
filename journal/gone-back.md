# A registry that went back in time

## The problem

Copy all three replicas' folders, make a take, put the copies back and start the replicas. They elect a leader, since
each disk agrees with the others. The next take was acknowledged and never played: its node already held a later
revision, so it took the push for an old one. `fabric recover` said that there was a quorum and nothing to do.

## Options

None of the losers was built. Each fails on a case that `tests/registry/core/gone_back_test.cpp` now holds.

| Design | Why not |
|---|---|
| Refuse while a node reports a revision above the log's, confirmed by a quorum | This was my first plan. But a refusal is an entry too, so an operator who tries a few times carries the log past the node's number, and the evidence is gone. |
| The same, remembered by the replica | A restart forgets it. Putting it in the log mends that, but not for a node that was away while the revisions passed its own. |
| Raft's term beside the revision | Both histories go on from the same term, and can reach the same one. |
| A running digest of the entries, which nodes repeat | A node's revision is the last that concerned it, which may be months old, so the registry would keep a digest for every entry. |
| A new epoch at every cold start | Nodes would follow it, and so switch back to the old routes: the very thing to prevent. |
| **Sittings** | Chosen. |

## Sittings

A fork needs a break in which no quorum ran. A leader that cannot vouch that there was none first commits an entry that
opens a sitting, named by its time. Pushes carry the sitting of their revision, and reports repeat it. The log keeps
where each sitting began, 16 bytes an outage, so any replica can tell from one report whether that revision was its own.
Nothing is remembered about the node, so nothing can be forgotten. Ids only grow, so a replica that lags accuses nobody.

Where the date is behind an id that has been used, [a random step names the sitting](bugs/fast-date-hides-old-disks.md).

A node of a lost history is then treated as one of another lineage, which already had its refusals, its status and its recovery.

I first meant every new leader to open one. That puts a commit in front of the first take after each failover, which is
the take that is measured. So a replica that has had a quorum throughout, and has seen an entry made in that time, opens none.

## What it does not do

- Only nodes that had a lost change are refused. Refusing every take would let one stray node stop the plant. So a lost lock
  on another node's destination is not enforced, and if nothing lost ever reached a node, nobody can notice.
- A node that restarts before [its holdings are copied](bugs/old-disks-drop-a-lock.md) has the evidence in [its journal](nodes-journal.md).
