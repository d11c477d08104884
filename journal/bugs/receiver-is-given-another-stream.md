# An IS-05 receiver was given a stream that nobody had connected it to

Found by a model that tested the NMOS connectors and had written none of them.

**How it showed.** It shared the input of a source with a `sender`. That source was freed and took another device, which the receiver then played while
`/active` described the first.

**Cause.** Such a source was lent as a spare, and receivers were not judged again when an input changed.

**Fix.** A receiver always gets a spare of its own kind, and `/active` follows a change of its input.

**Cost.** Receiving a stream that a source has too needs a free spare.

**Tests.** `KeptSenders.test_a_source_keeps_its_device_and_lends_it_to_no_receiver` in `tests/web/nmos_node/streams.py`.
