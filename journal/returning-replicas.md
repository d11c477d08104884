# Marked frames when the replicas return

On separate machines 4,568 frames were marked as all three replicas came back from a power cut, and 42 when the leader did. No media may depend on them.

| Guess | Test | Result |
|---|---|---|
| A replica leads the clocks or is a parent; or it pushes takes again, and their backfill fills the links | The same plant and traffic, simulated, with noisy stamps and links held to their capacity | Wrong: all 1,575,000 frames were clean, with either fault |
| Reconnecting takes the hosts' processors | Twelve real processes with credentials on two shared cores, and the replicas killed and restarted on others, eight times | An ordinary process on those cores waited **97 to 176 ms** each time, against under 10 ms while the replicas were down |

Every process dials every replica within 40 ms of its return, and did the TLS handshake on a real-time thread. Media threads outrank those, and marked nothing
in this test. But the machines' network ran through tunnels at ordinary priority, and 4,568 frames is 120 ms of one room. That last step is inferred.

Handshakes now run at ordinary priority, and the thread returns to real time whenever it waits. The same test gives waits of 6 to 17 ms.
Spreading the dials would have delayed takes after every restart. A thread of its own for handshakes would cost every process its memory.
