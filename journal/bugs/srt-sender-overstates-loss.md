# A gateway that sends overstated its loss, and hid what was lost for good

**How it showed.** Through a proxy that dropped 5%, status read 7.9%, and 11.9% on a longer path.

**Cause.** A receiver repeats its request about twice in a round trip, and libsrt 1.5.1's sender counts a loss for each request. Two plain libsrt sockets gave:

| Round trip | Dropped | Receiver's count | Sender's count | Share of sent packets that are resends |
|---|---|---|---|---|
| 3 ms | 5% | 5.4% | 5.9% | 5.5% |
| 41 ms | 1% | 1.1% | 2.3% | 1.3% |
| 41 ms | 5% | 4.8% | 11.1% | 5.7% |
| 41 ms | 15% | 15.4% | 35.3% | 17.5% |
| 121 ms | 5% | 5.2% | 12.7% | 5.4% |

With a latency of one round trip, the receiver also gave up on 136 packets while the sender counted none, since a receiver acknowledges what it gives up on.

**Fix.** Going out, loss is the share of resends. `why` names a gateway that resends with a latency of under three round trips.
Exact figures would need the gateway to read SRT's own packets, through a relay, which was not built.

**Test.** `gateway.EndToEnd`.
