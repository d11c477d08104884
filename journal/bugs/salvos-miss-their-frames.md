# Salvos miss their frames (open)

Found by models that tested locks and uneven networks, and had written none of it. No fix has been tried on this code.

| How it shows | Cause, by reading | Test |
|---|---|---|
| With the leader killed, 17 of 105 salvos of 500 routes missed on real processes, and 4 of 25 with it frozen. | The frame leaves no time for an election, which an entry can need after it is named. | `drills.KnownIssue.leader-lost-under-a-big-salvo` |
| Simulated, 22 of 97 miss on one lossy plane. | The frame is named from a forecast, with no time to ask again for a lost packet. | `drills.KnownIssue.salvos-on-a-lossy-plane` |

The first is rare in simulation: 1 of 16, and none of some 60 more that were aimed 1.5 to 4.5 ms after the sending. [The work that was set aside](../set-aside-work.md) armed a salvo before naming its frame, which is left to carry over.
