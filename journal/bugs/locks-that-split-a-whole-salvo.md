# Two locks that split a salvo that required all

Found by the seeded search. A lock stops such a salvo whole unless part of it has aired, and "has aired" meant "is settled in the log". Settling was too soon in one seed, and too late in the other.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A lock that was sent before a salvo's frame stopped only the take of a cut-off node. | It waited in the leader's queue behind a later salvo, which was armed for that node. The other takes were settled meanwhile. | A lock in the queue keeps such a salvo from being settled, as one on its way to the log already did. | `drills.seed-2100000048175` |
| After a restore, a lock at a node that was still away put back the other node's takes, 5 s after they had cut. 0.8.0 does the same. | The entries that settled them were lost, and the lock came before the new ones. | The leader withdraws no salvo whole if a node says that part of it aired over 2.5 s, a request's life, before the first lock was judged. | `drills.seed-2100000046350` |

The first lock could have passed the armed salvo instead. But then a lock that follows two takes could [hold the wrong source](requests-that-wait.md) again.

Both fixes are in what the leader proposes, so no stored log replays differently.
