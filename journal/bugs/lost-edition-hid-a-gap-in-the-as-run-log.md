# A lost edition hid a gap in the as-run log

**How it showed.** The seeded search: every replica came back from an old disk that also lacked a change of link offset. The as-run log lacked the lost takes, and had no `missing` line.
0.8.0 does the same if the lost edition came of an `apply`.

**Cause.** After a quick restart, a replica vouches for the time that it was away unless a node soon shuns its log. A node on a later edition ignores the replica, and so shuns nothing until
the replica has fetched that edition, 5 s later. The replica had vouched by then.

**Fix.** While a node is ahead, the wait for the nodes starts again. It lasts no longer than the fetch may, so a stray node cannot stop a replica from vouching.

**Test.** `drills.seed-2100000010027`.
