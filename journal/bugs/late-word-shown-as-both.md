# `both` for a second on a plane whose word of the clocks came late

Found by the seeded search, in three of 50,000 seeds.

**How it showed.** One plane's link to a source had grown by 21 to 50 ms, so its word came too late for a two-clock route. Just after a hand-over the route showed `both`, and was muted when the other plane failed.

**Cause.** A plane is proved by one frame that it brought on time, and late word undoes that only after 1 s. While the successor had only one of the levels, that frame needed no word. A take that
changes only the other level did the same.

**Fix.** When a level begins to need word, each plane must be on time again, with it.

**Tests.** `drills.seed-610022563`, `seed-610028497` and `seed-610035811`.
