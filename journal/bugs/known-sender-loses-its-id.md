# A known sender on a shared port lost its id for good

Found on real processes, and with ffmpeg, by a model that tested [the earlier fixes](two-senders-on-a-port-change-places.md).

Senders A and B shared a unicast port, each under its own id. In each case the wrong one aired as `live`.

| How it showed | Cause | Fix |
|---|---|---|
| One restarted while the node was down, and they swapped. | A recalled sender counted as long silent, so the port's first packet replaced it. | The port takes no newcomer for 0.2 s from its first packet. |
| B's receiver left, the node handed over, and A paused. B took A's id. | That B was another's, and had run beside A, was not handed over. | It is. |
| Both source ports changed in a 6 s outage, or a host changed beside a paused id. | A move needed the same host, and at most 1,024 lost packets. | The SSRC is enough if every other id has a sender with another. |

**Tried and taken out.** A spare kept the last 16 senders that it had replaced, and one that was heard again unchanged got its id back. That put right a restart beside a pause.
But a model that tested it found that stand-ins were kept too. One that came back threw the id's own live sender off, and the two stayed swapped, where they had ended right before. It showed with ffmpeg in 3 of 3 pairs.
To keep only an id's first sender would not do, since that can be a stand-in as well. The two `DoesNotDisplace` tests guard against another such attempt.

**Cost.** A sender that changed while its node was down plays 0.2 s later. A hand-over has two more fields, and does without them. Nothing on disk has changed.

**Open.** Each has a `KnownIssue` test in `shared_port_test.cpp`.

- Both restart together with new SSRCs. Only a host could tell them apart, and a sender may come back on another.
- One restarts while one leg of the other is down. Its first packet on that leg comes while its old SSRC still counts as live on both, so the legs cannot be matched yet. To bar a newcomer from an id that is live on its other leg would bar that id's own late leg too.
- A sender with no receiver stands in after a kill, since only each spare's own sender is on disk.
- One restarts while the other pauses, or while a leg of both is down, and keeps the other's id. A third that stands in keeps it too. A spare forgets the sender that it replaced.

The same model found two more, and no fix was tried.

- One pauses, and the other's receiver is disconnected. The other then passes for the first, renamed, because `is_distinct` is set only once its id has gone.
- A sender has both legs on one port. A spare holds one identity for the port, so the second leg's SSRC passes for the other id's sender.

**Tests.** `SharedPort` in `edge_test`. Each fix has a case that failed without it.
