# A route does not show `both`, though no link has a fault

Two seeds were found by the seeded search. This is **open**.

**How it shows.** Both planes have had a path for 5 s, and a destination does not show `both`. The judge finds nothing else wrong.

**Cause.** Not traced, and there may be several. No fix was tried.

- Seeds 771230894 and 123000000008 fail on 0.7.0 too. Both have links of unstated delay, so they may be what is left of [the rounding](rounding-refuses-a-take.md).

**Tests.** `drills.KnownIssue.seed-771230894` and `seed-123000000008` are expected to fail.
