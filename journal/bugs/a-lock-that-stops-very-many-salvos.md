# A lock that stops very many salvos stalls the leader (shortened, and still open)

Found by a model that tested the core and had written none of it.

**How it showed.** One lock request stopped 48,000 scheduled salvos. The leader stalled for 0.6 s and lost the lead, and other takes waited up to 0.43 s.

**Cause.** One log entry stops them all, on the thread that handles takes. A profile showed that it also did needless work:

- Each salvo that it stopped had every IS-05 setting of the plant searched, so the cost was their product.
- Each entry that confirmed withdrawals looked up all 48,000 of the lock's salvos by their ids, twice.
- It built a map of maps, worked out its answer twice, and waited for each record to come from memory in turn.

**Fix.** Settings are indexed once an entry, salvos are looked up by key, and records are fetched 64 at a time. Entries apply to the same state as before.

| 48,000 salvos, no settings; three runs each on real processes, on a busy host | Before | After |
|---|---|---|
| the lock is answered after | 1.28 to 1.41 s | 0.72 to 0.92 s |
| the longest wait of another request | 0.40 to 0.51 s | 0.15 to 0.33 s |
| changes of leader | 2 | 1 |

**What is left.** The entry still takes about 2 us a salvo on a quiet host, which is longer than the log's timeouts. The cure is to stop the salvos over several entries.
That was worked out and not built. Between those entries a locked destination would hold takes that must never cut, and an unlock, a second lock, a saved salvo,
a new leader, a snapshot and a recovery would each have to know of them. A mistake there puts media through a lock, which is worse than this wait.
Refusing so large a lock would be worse too. Splitting the lock by destinations was considered as well. It needs no new state, but a change of leader could leave
half of one request applied, and one destination's all-or-nothing salvos still reach every other in one entry.

**Tests.** `registry.Scheduled.ALockDoesNotReadEverySettingForEachSalvoThatItStops` fails without the index.
`registry.LongSchedule.KnownIssueALockWithdrawsNoMoreInOneEntryThanOneConfirms` counts the takes that one entry withdraws, and is expected to fail.
