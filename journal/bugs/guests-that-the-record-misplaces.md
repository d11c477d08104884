# Two guests that the record of a port misplaces

Found on real processes by a model that had written none of [the record](../senders-on-a-port.md). Both are open, and need no fault.

**A guest with no id** is never recorded. Left sending, it airs as `live` under the next id on its port, and that id's own sender is then shut out.
To record it would break the remedy for a renamed sender, which is to connect it with no id and then with its new one. The two bring the same requests and packets
until the second sender starts. A remedy that is a request of its own would free this one. Test: `SharedPort.KnownIssueAGuest`.

**A guest that starts early,** while the port is connected for one that has never sent, is the first heard and goes on record under the wrong id. Under its own it stays marked.
`fabric why` gives a remedy that works, and a `source_ip` should prevent it. Test: `SharedPort.KnownIssueAnEarly`.
