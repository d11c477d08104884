# The changelog's remedy for injected faults was refused

Found by a model that tested the operator's tools, and had written none of them.

**How it showed.** After an upgrade from 0.6.0, a plant with an injected `delay` between hosts was told to set `allow_faults` and run `fabric apply`. That was refused.

**Cause.** The advice was wrong. `allow_faults` is a top-level key, and so needs a restart, as the refusal says. The other remedy, `latency`,
replaces each link, so `apply` refuses that too if they all go at once.

**Fix.** The changelog says to restart with the mended file. After such a restart with `allow_faults`, `apply` worked on a folder of 0.6.0. The program is unchanged, so there is no new test.
