# A route does not show `both`, though no link has a fault

Two seeds were found by the seeded search, and the full links by a model that was looking for another bug. This is **open**.

**How it shows.** Both planes have had a path for 5 s, and a destination does not show `both`. The judge finds nothing else wrong.

**Cause.** Not traced, and there may be several. No fix was tried.

- Seeds 771230894 and 123000000008 fail on 0.7.0 too. Both have links of unstated delay, so they may be what is left of [the rounding](rounding-refuses-a-take.md).
- `far-venues` fails so on seeds 1 to 3 once its far links state a capacity of 60 Mbit/s. With none stated, seed 1 passes.
  It passes on 0.7.0, and began to fail when nodes came to keep a plane's losses across flows and paths, so that is the first suspect.
  The [takes that once failed there](../far-backfill.md) did not, in five runs.

**Tests.** `drills.KnownIssue.seed-771230894`, `seed-123000000008` and `full-far-venues` are expected to fail.
