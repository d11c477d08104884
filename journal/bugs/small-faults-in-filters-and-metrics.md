# Filters missed decimals, a comma split a name, and an alert fired for a take that only waited

Found by a model that tested the clients and connectors and had written none of the code.

**How it showed.** `packet_time=0.125` and `tags.Studio+Name` matched nothing. `export 'wall, left'` gave the route of `wall`. A third-party receiver
that was switched off with a cue waiting counted as a failed take, which nothing could acknowledge.

**Cause.** Decimals were kept as `1.25E-1` and compared as text, and a plus was a space only in values. Lists were split at every comma. The metric
counted any alarm.

**Fix.** Numbers are compared as numbers. A comma with a space after it, or a backslash before it, is part of a name. The metric counts failed takes.

**Tests.** `nmos_registry.Rql.*`, `Filters.*` and `Waiting`, and `editions.NameLists.*`.

**What a second model found.** It tested this fix, and had written none of it. Integers above 2^53 then matched their neighbours. Only a
decimal is now compared as a number (`Filters.TellLargeIntegersApart`).
