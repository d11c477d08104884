# A route did not show `both`, though no link had a fault

Found by the seeded search, and traced by a model.

**How it showed.** Across links of unstated delay, a two-clock route stayed `single`. It did so on 0.7.0 too.

**Cause.** Each measured figure is rounded up to 0.25 ms. By their sum the slower plane was late, by under 1 ms. [Admission](rounding-refuses-a-take.md) took the rounding off, but a node did not.

**Fix.** Both use `eased`. The plane must still be seen to bring every frame in time.

**Tests.** `drills.seed-771230894`, `seed-123000000008` and `seed-3100012088`.
