# Third-party routes were left out of the usual checks

Found by a model that tested the NMOS connectors and had written none of them.

**How it showed.** An undo left the receiver switched, and did not list it. `apply` removed the source of a scheduled take. An absent source was taken without
`force`.

**Cause.** Such takes are kept in the NMOS ledger and not on timelines, and each check looked only at timelines.

**Fix.** The checks of a source are shared. An undo restores the receiver if its device's word shows what it played, and otherwise lists it as skipped. A source
that such a take awaits cannot be removed.

**Cost.** A take of an absent or drained source to a third party now needs `force`.

**Tests.** `Rules.*` in `tests/web/nmos_registry/takes_end_to_end.py`.
