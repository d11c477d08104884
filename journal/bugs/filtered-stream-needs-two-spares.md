# One unicast stream, with and without its source filter, needs two spares

Found on real processes by a model that tested the last fixes and had written none of them. It is the cost of [obeying the filter](source-filter-lets-a-stranger-air.md), and is open.

**How it shows.** Two receivers name one port, and only one of them a `source_ip`. With no second spare, the later activation gets 500.

**Why one spare cannot serve both.** When the named sender stops and another sends, one receiver must play and the other must not. A spare is one flow.

| If they shared | Then |
|---|---|
| a spare with no filter | a stranger would air at the receiver that named its sender |
| a spare with the filter | a receiver that shows no `source_ip` would hear one sender only. Clearing a filter, because the sender has moved, would be answered 200 and change nothing |

Both are worse than a refusal that gives its cause.

**Tests.** In `nmos_node.SourceFilters`, `test_known_issue_a_stream_with_and_without_*` is expected to fail. `test_a_receiver_with_no_filter_hears_*` holds what sharing would break.
