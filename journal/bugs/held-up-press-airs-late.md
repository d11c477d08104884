# A panel's press that was held up airs late

**How it showed.** The only replica was frozen for 25 s. A panel pressed early in that, and hung up. The press aired when the replica woke. With three replicas and a freeze of 4 s, it aired in place of a later take.

**Cause.** A press was timed from when it was read, and had no deadline.

| Option | Verdict |
|---|---|
| Ask the kernel when the bytes came | It dates only a connection's last bytes, and panels ping. A ping just before the thaw would make an old press young. |
| Count the whole of any hold-up, as HTTP does | That needs a rule for which requests lay in it, and misses a client that is held back by its own backlog. |
| **Look at each socket every 100 ms, and note how many bytes have come** | Kept (`Arrivals`). A byte came after the last look that did not see it, whatever held it up. The queue of callers is looked at too. |

A press carries that age to the registry, like any request, and one that is 2.5 s old is refused. That replaced the separate deadline for a press that awaits an edition.
The price is that a press made late in a long freeze is refused as well.

**Tests.** `panels.Arrivals`, and `panels.EndToEnd.Protocols`. A press that was [stored as the quorum was lost](press-outlasts-a-lost-quorum.md) still airs when that returns.
