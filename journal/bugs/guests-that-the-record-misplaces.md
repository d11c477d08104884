# Two guests that the record of a port misplaces

Found on real processes by a model that had written none of [the record](../senders-on-a-port.md). Neither needs a fault. The second is open.

**A guest with no id** was never recorded. Left sending, it aired as `live` under the next id on its port, and that id's own sender was shut out.
It is now recorded. The price is that a running sender which is given its first id stays marked until it has a new SSRC or port. Test: `NextGuest`.

**A guest that starts early,** while the port is connected for one that has never sent, is the first heard and goes on record under the wrong id. Under its own it stays marked.
`fabric why` gives a remedy that works, and a `source_ip` should prevent it. Test: `SharedPort.KnownIssueAnEarly`.
