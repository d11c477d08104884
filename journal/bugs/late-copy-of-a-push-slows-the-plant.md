# A late copy of an old push made the plant refuse frames for a second ahead

Found by the seeded search, in seed 1100062678.

**How it showed.** Control messages were repeated 1.9 s later. A salvo for 890 ms ahead was then refused as too soon.

**Cause.** A node forgets a salvo after a while, so it took the copy for the entry's first arrival, and reported it 1.9 s late. The leader then
allowed a second for every entry.

**Fix.** A node times an entry only from a push that is news to it.

**Tests.** The drill `seed-1100062678`.
