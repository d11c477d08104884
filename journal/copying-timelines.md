# Recovery copies the nodes' timelines

## The problem

After a forced recovery, a node may have followed entries that the log has lost. Adoption read which flows the node played, and worked out which of the
log's takes would explain them. A report is silent alike on a take that has cut and on one that the node lacks, so each fix added a case: thirteen are in
[bugs/recovery-switches-an-unheard-node.md](bugs/recovery-switches-an-unheard-node.md) and [bugs/adoption-mistakes-what-a-node-plays.md](bugs/adoption-mistakes-what-a-node-plays.md).
Two wrong cuts stayed open. A missed take overwrote a later, lost breakaway, and a restore cut a locked output to a missed take. A restore also replaced
each timeline's base and left the rest to put-backs, so it cut on several frames, and a node that was stopped left no trace in the as-run log.

The node holds the answer: a committed timeline, and the state of each take.

## The design

- A new epoch lists every node as unadopted, with where the log ended. Nodes that are heard and nodes that return an hour later take the same path.
- The leader asks for the node's holdings. From then on the node takes no push from an earlier epoch, so what it has sent stays true. An old quorum that is
  still running sees that in the node's reports, and refuses its takes.
- One entry copies each timeline and setting that is later than the log. Nothing is said of any take's state: the node keeps that, and reports it as usual.
- A restore stops what waits and adds one salvo, in the epoch's first state. At adoption, the same two steps are applied to each copied timeline.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Is the node ahead? | Keep the term of every revision, and look the node's up. Or compare as an election does. | A push names the last term that its replica applied, and the pair of term and revision is compared with the log's end. A replica that has applied a later term has all that the log committed, so no table is needed. |
| Of the node, or of each timeline? | | Of each. A node that lost one push and got the next is ahead on one destination and behind on another, and a whole copy would drop an acknowledged take. |
| Lost entries' numbers are given out again | Jump the revision far ahead at each epoch. Or number the copies afresh. | Afresh. A salvo can be entry 10 of a tail that never committed and entry 12 at the node, which no jump mends. The node matches its first timeline of an era by salvo. |
| What is a lost salvo called? | A made-up id. Or each push carries the salvo's record without its routes. | The record, of about 70 bytes, made once for all nodes. A lost cue now fires, so its owner must be able to cancel it by its id, and a resend must not cut again. |
| Who names a restore's frame? | The leader, once the nodes are adopted. Or the first state, 0.6 s ahead. | The first state. A pending restore would be a second kind of waiting take, and a node that restarted would air the old source first. A frame that proves too near is renamed like any other. |
| When are holdings fetched for a preview? | Whenever a replica has no quorum. Or on demand. | On demand. Every start is a moment without a quorum, and a node with 256 cues on each output would encode them all on its playout thread. |
| How is a replaced log kept? | Rename the file. Or copy it first. | A copy, by `VACUUM INTO`. After a rename, a power cut would leave the one good replica with an empty disk. |
| A stranger of an earlier epoch, while none leads | It gives way to a majority of the later one. Or to the life that the nodes follow. | The nodes. Two disks of an earlier life, put back by mistake, are also a majority, and would have switched every output. |

## What went wrong

- **A lost salvo first listed only its adopted routes.** The seeded search failed 21 of its first 33 seeds on that, since a client matches an answer's routes to its own
  by position. Each take now carries its place, and the record its number of routes and which were rejected. The rest stay blank.
- **A lock that a registry took after it had gone back was lost** when the node's timeline replaced the log's. One seed in 448 showed it. A lock now stays if it was
  made in a [sitting](gone-back.md) that the node never followed.
- **A registry that had gone back said `live`** of an output whose lost take had missed, until its first sitting opened. Three seeds showed it. A confirmed
  read now takes a node for estranged if it was ahead before the read was asked.
- **The as-run log tells takes apart by their entries,** so a renumbered salvo keeps its lost entry's number for that.
- **A restore cannot simply withdraw what waits.** A cue that cut while there was no quorum is still pending in the log, and would be put back on an output
  that the restore leaves. Such a take is closed: it stands if it cut.
- **The search's theme drew plants with nothing to recover.** Beside a disk that lacks nothing, two empty replicas make a quorum by themselves.

## Limits

- A node that has restarted holds nothing, and gets the log's routes.
- A lock at an absent node judges a lost saved salvo by [what played when it was scheduled](bugs/recovery-splits-a-lost-salvo.md).
- Copied routes are not checked against capacity. To refuse them would be to switch outputs back.
