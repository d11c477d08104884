# A lock that stops very many salvos stalls the leader

Found by a model that tested the core and had written none of it.

**How it showed.** One lock request stopped 48,000 scheduled salvos. The leader stalled for 0.6 s and lost the lead, and other takes waited up to 0.43 s.

**Cause.** One log entry stops them all, on the thread that handles takes. A profile showed that it also did needless work:

- Each salvo that it stopped had every IS-05 setting of the plant searched, so the cost was their product.
- Each entry that confirmed withdrawals looked up all 48,000 of the lock's salvos by their ids, twice.
- It built a map of maps, worked out its answer twice, and waited for each record to come from memory in turn.

**First fix.** Settings are indexed once an entry, salvos are looked up by key, and records are fetched 64 at a time. Entries apply to the same state as before.

| 48,000 salvos, no settings; three runs each on real processes, on a busy host | Before | After |
|---|---|---|
| the lock is answered after | 1.28 to 1.41 s | 0.72 to 0.92 s |
| the longest wait of another request | 0.40 to 0.51 s | 0.15 to 0.33 s |
| changes of leader | 2 | 1 |

**Second fix.** The entry still outlasted the log's timeouts, so the work is now spread over several.

| Option | Verdict |
|---|---|
| refuse so large a lock | It is valid work. |
| split the lock by destinations | A change of leader could leave half of one request applied, and one destination's all-or-nothing salvos still reach every other. |
| stop far salvos first, and lock last | A lock that is then lost or refused has cancelled cues. |
| **lock at once, with every salvo of the next minute, and record in the state that the rest are owed** | Chosen. Any leader proposes the steps. An unlock, a second lock, or any entry 30 s later first finishes them all. |

The lock is not answered, and a look-up says `unknown`, until the last step. If every replica stops in between and stays down for a minute, a cue cuts, and is put back afterwards, as at a node that is cut off.

Steps of 2,048 routes left one election in three runs: the entries that confirmed 4,096 withdrawals each touched 4,096 records. Both are now bounded by salvos too.

| 48,000 salvos, on four CPUs of a busy host | One entry (one run) | Steps (three runs) |
|---|---|---|
| the lock is answered after | 0.59 s | 0.85 to 1.01 s |
| the longest wait of another request | 138 ms | 33, 57 and 83 ms |
| changes of leader | 1 | 0 |

**Tests.** `registry.Scheduled.ALockDoesNotReadEverySettingForEachSalvoThatItStops` fails without the index. `registry.LongSchedule` has the steps, a new leader, an unlock and a lost quorum.
