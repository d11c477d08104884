# Where the time goes in 0.9.0

## The questions

One machine has no tunnels and no separate hosts' stalls, so it cannot answer these.

1. [Six of 90 big salvos failed away from starved machines](where-the-time-goes-3.md), and nobody matched them with causes. What fails each?
2. Over 500 big salvos on 44 machines, how does the release compare with a124d363 and with the bare loop, in turn on the same set? What does a power cut of a room, and of the leader, cost at peak?
3. Do twins still overload the replicas, and do they take the starved machines out of the tail?
