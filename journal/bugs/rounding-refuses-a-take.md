# Rounded measurements refused a take that just fitted

Found by the seeded search, and traced by a model.

**How it showed.** A route that needed 51.6 ms was refused at a link offset of 52 ms, as needing 52.22.

**Cause.** Each link's figure, and each lean, is rounded up to 0.25 ms.

**Fix.** Admission refuses only what is late with a step taken off each. Rounding down was the other way, but slots and hurries must not be planned too early.

A node [made the same mistake](both-is-not-shown-with-no-fault.md).

**Test.** `tests/drills/found/seed-3100007241.toml`.
