# A known sender on a shared port lost its id for good

Found on real processes, and with ffmpeg, by a model that tested [the earlier fixes](two-senders-on-a-port-change-places.md).

Senders A and B shared a unicast port, each under its own id. In each case the wrong one aired as `live`.

| How it showed | Cause | Fix |
|---|---|---|
| One restarted while the node was down, and they swapped. | A recalled sender counted as long silent, so the port's first packet replaced it. | The port takes no newcomer for 0.2 s from its first packet. |
| B's receiver left, the node handed over, and A paused. B took A's id. | That B was another's, and had run beside A, was not handed over. | It is. |
| One restarted while the other paused, or while a leg was down. It kept the other's id after that was back. | A spare forgot the sender that it replaced. | It keeps the last 16. One that is heard again with its SSRC, host and port, and that no id has, gets its id back. |
| Both source ports changed in a 6 s outage, or a host changed beside a paused id. | A move needed the same host, and at most 1,024 lost packets. | The SSRC is enough if every other id has a sender with another. |

A replaced sender is remembered only if another id had the port then, and is forgotten when a new id comes. On a port with one id, the sender that returns may be the next id's (`nmos_node.EarlierSender`).

**Cost.** A sender that changed while its node was down plays 0.2 s later. A hand-over has two more fields, and does without them. Nothing on disk has changed.

**Open.** Each is a `FirstOnASharedPort.KnownIssue` test.

- Both restart together with new SSRCs. Only a host could tell them apart, and a sender may come back on another.
- One restarts while one leg of the other is down. Its first packet on that leg comes while its old SSRC still counts as live on both, so the legs cannot be matched yet. To bar a newcomer from an id that is live on its other leg would bar that id's own late leg too. It is put right when the leg returns.
- A sender with no receiver stands in after a kill, since only each spare's own sender is on disk. To give every recalled sender its id back was considered and left: on a port with one id, it would cut off a replacement that had played for hours.

**Tests.** `SharedPort` in `edge_test`. Each fix has a case that failed without it.
