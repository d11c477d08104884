# One state machine for a take

Runs are simulated unless they say otherwise.

## Problem

A take's state was spread over flags in four structures, and each gap between them was a wrong answer.

| Seen | The gap |
|---|---|
| A take accepted as its node was cut off could not be cancelled, and aired a minute later through a lock. | "Too late" was judged by the salvo's first frame, and not by whether it had cut. |
| Undo aired a source that never played. | A replaced take was folded into the base like any other. |
| History said `cut` after a restart or a forced removal. | `cut` meant only "no longer on a timeline". |
| Not in the report: two takes on one frame were both `cut`. An existing undo test relied on it. | "Fired" did not mean that any level aired. |

Now `TakeState` has two tables, for the log and for the node. The log moves only on the node's word, or to a state that says that nobody knows.

## Stopping a take that may have cut

A node reports every 200 ms, so for that long a take that is on air is "not known to have cut".

| Option (the first three were judged on paper) | Verdict |
|---|---|
| Withdraw whatever is not known to have cut | `take` followed by `lock`, the commonest pair, would flip the picture back. A cancel near the frame would split the salvo. |
| The leader asks the nodes first, and then appends the cancel | The lock is not in force meanwhile, a failover forgets it, and a busy destination always has a take under way. |
| Send the node a "last frame" mark | Needless: a node never fires without a frame from the log. |
| **`closing`, in the log alone** | The take keeps its frame and gets no other. The leader probes the node, and settles or withdraws it. A lock just after a take is answered within 70 ms in the test rig. |

Applying a new frame to a closing take is allowed, and the leader never proposes one behind a cancel or lock. So format 1 logs, which hold such entries,
replay unchanged with no compatibility flag. `models/take.pml` fails without that rule.

The model also found a fault in the design. A node restarts and resumes a take while its new frame is being committed, restarts again, and then says
`cancelled` since the new frame is still ahead. A withdrawal now carries the first frame named, not the last.

We first answered a cancel with 504 at once if its node was known to be cut off. The drills' clients then repeated it every 10 ms, each time as an entry. It waits its 2.5 s again.

## The as-run record

Deriving each level's source in the registry fails where a node was astray, and a report of every cut would grow with the traffic. So a node says nothing of a take
that cut as the timeline foretold, and gives `from`, `to` and the frame of any other. Such a take's settlement is pushed, so that the node stops repeating it.

The judge's check of the record found four mistakes of ours.

| Seeds | Mistake |
|---|---|
| 84128, 406465 | The node and the registry meant different things by "foretold" after a take that never aired. Now nothing is foretold there. |
| 73 | A registry that had gone back in time read a node's silence as a plain cut. |
| 133, 1024, 1308 | We dated a resumed take by the frame that its media is fetched for, and then by its first complete frame. The output shows it from the first frame written. |
| 101418 | After an `unknown` take, the next one's `from` was a guess. It is left out. |

The record costs memory: with a full history of single takes, a real replica has 130 MiB against 112.

## The replicas' growth

Replicas had grown by 73 MiB in all, after their history was full, on a machine that kept falling behind. Release 8404864 on real processes, with 64 destinations
and thousands of single takes a second, on a busy machine. These are MiB of private memory:

| Then | Replica 1 | 2 | 3 |
|---|---|---|---|
| history full; 700,000 more takes | 111; 112 | 111; 112 | 111; 112 |
| the source node stalled 200 times, which fills the chronicle (our first guess) | 114 | 114 | 114 |
| another run: history full | 112 | 112 | 112 |
| replica 3 stalled five times for 1 s | 115 | 115 | 117 |
| twice for 12 s, so that it installs a snapshot; 15 s later | 115 | 116 | **188** |

It holds two states and two snapshots for a moment, and the allocator keeps the pages. One trim a second after the install was not enough: 182 against 135 and 145.
The installed snapshot is let go only when the next is built, so there is now a second trim then.
In a shorter run of each (150,000 takes, the two long stalls, 15 s more), the stalled replica ended 23 and 25 MiB above the other two before, and 4 and 5 above them after.

## What 20,000 more seeds found

- **A repair took the credit for a take on its own frame** (8006899, 9002586). It claimed every level that changed, so the take was recorded as
  changing nothing, and its undo did nothing. Takes are now credited first, and a repair gets what is left.
- **Undo guessed** (8007625). A take aired, its node was killed before a quorum had heard, and it restarted on a later take. Undo went back to the last source
  *known* to have played, which had been off air for a second. Going back to the unknown take's source is as wrong when the node was down for both. The registry cannot tell
  the two cases apart, since a silent node may be dead or only cut off, so undo now skips that destination and says why.
- **The undo of a take that changed nothing set every level** (31002326, 31003796, 31008180, in the next 10,000 seeds). On the frame of a scheduled take it beat that take.
  It now sets only the levels that its salvo set.

## What each event does to a timeline

| Event | What happens |
|---|---|
| two takes on one frame | They fire together or not at all, and the later wins each level. |
| an entry comes too late | A replica that cannot reach every node in time marks its push late. A late push fires nothing, and any timely one overrules it. |
| a take misses | The leader waits up to 120 ms to hear from every node, then names one new frame for all who missed, with a wider margin. The take skips any level that a later one has cut. |
| a cancel or lock in good time | The take is *withdrawn*. Its node reports whether it had cut, a second entry records that, and only then is the request answered. |
| a cancel or lock near the frame, or after it | The take is *closing*: it stands if it cuts on that frame, and is withdrawn if not. So a salvo that is about to cut is not split. |
| a cancel or lock after the plant's time has begun afresh or jumped | An earlier cue is closing until its node has been heard, since it may have cut. |
| a saved salvo's take passes a lock | It *yields*: its node skips it, unless an unlock comes in time. |
| a node fires a take before its withdrawal arrives | The registry puts the destination back by a salvo, `put-back-...`, which `GET /api/v1/history?who=registry` lists. |
| a node restarts | It outputs marked black until a replica with a quorum sends its timelines. It leaves out a closing take whose frame has passed, unless the replica or the node's journal says that it cut. An unforced take that came due meanwhile fails if only its source is absent, and is known to have been since its frame. |
| the plant's time goes back | A take that was under way, and whose frame is now over 1 s ahead, is *stranded*. It is settled if it cut, and withdrawn if it was closing. After 1.2 s any other is given a near frame, and new takes for its destination wait for that. |

## Further details

A *closing* take is accepted again if it has cut, but waits to be settled behind an earlier take. A take is *unknown* if its node restarted on a later take, its destination was removed, or the registry was recovered.
