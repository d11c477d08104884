# The NMOS registry

**Problem.** Registrations must survive a failover and a restart, page alike on every replica, and cost takes nothing.
The registries in the field keep one model under one lock: a storm makes nodes miss heartbeats, and a fast stream of
changes grows a subscriber's queue until memory runs out.

All timings here were taken on a shared 32-core machine with a load average of 50 to 300. They are indicative only.

## Decisions

| Question | Chosen | Considered, not built |
|---|---|---|
| Which log | The registry's, through an *annex*: its entries skip the route state and take no revision. | A second Raft group isolates storms better, but elects and heartbeats in plants that never use NMOS, and shares the disk anyway. |
| Batching | One batch of at most 128 KiB under way a replica, numbered so that a repeat after a failover applies once. | An entry a resource would put a storm's whole queue ahead of a salvo. |
| Heartbeats | Gossiped every 100 ms. Only the removal is an entry. | In the log, each would cost an fsync. |
| Queries | A copy on one low-priority thread, fed in order from the machine's thread, after a quorum read. | A read-write lock would let a query hold up the thread that names frames. |
| Filters | Text and a 1,024-bit Bloom signature a resource. Only candidates are parsed. | Parsed trees take several times the memory. Indexes on fields cover only those fields. |
| Slow subscribers | One grain in flight, and changes merge by id. | A bounded queue that disconnects cannot even carry the first sync of 27,000 receivers. |
| The plant's own resources | Stamps come from one entry, made at the first query, and from the entries that settle takes. | Nodes registering themselves would add three log writes to every route change. |
| Third-party receivers | A route state of their own, `relayed`, in the salvo's one entry. The leader delivers and records the result. | Splitting the salvo at the API makes two entries, and a failover could land one. |

The signature cannot help a range or a negation. `lt(label, ...)` over 9,000 receivers parses them all and takes 20 ms,
against 0.6 to 1.4 ms for an equal label.

## Lingering lost

With one batch under way, clients that wait for their answers split into two groups that take turns, so a batch holds
half of them. The guess was that waiting for the answered clients to return (half a round, 3 ms at most) would halve the writes.
Registering 16,296 resources on 48 connections, in alternate runs:

| | Seconds | Log writes |
|---|---|---|
| no wait (kept) | 1.05, 1.25 | 807, 783 |
| linger | 1.58, 1.76 | 746, 729 |

Half a round is less than the one web thread needs to turn 48 requests round, so the wait mostly ran out. The change was six lines, and was dropped.

## What the outside found

- IS-04-02 passed 72 at its first complete run. `ENABLE_DNS_SD = False` does not stop its two mDNS tests, which fail: nothing is advertised.
- nmos-cpp's node refused a salvo to an L16 source with a bare 500, because its receivers take L24 alone. The route
  showed `failed`, as it should. Checking `caps` when the salvo is planned would give a better reason, and is not done.
  With L24 it switched. In three runs its activations came 0.2 to 0.7 ms after the named instant, by its own account.
- Once, 14 s after the leader was killed, a salvo's lookup found no quorum for 2.5 s while the machine was overloaded.
  Six repeats did not show it again, and the cause is not known.
