# Mutes and a lost frame beside links of unstated delay (open)

Found by the seeded search. No fix was tried.

| Seed | How it shows | Cause |
|---|---|---|
| 7100234 | One venue router restarts and the other steps. Two-clock sound is muted 3 s later. | Not traced. |
| 905000005740 | One venue router is down for 2.7 s, and the other restarts meanwhile. The venue's two-clock sound is muted for 1.5 s, from 3.1 s after that restart. | Its log shows a router in the room as the root. The venue's clocks then count from it over an unstated link, and are each unsure by 1.8 ms until the root comes back. |
| 2400001063, 905000003689 | A frame is lost just after a plant with a long link starts. | Not traced. |

Telling a link's own length from an error [needs a second term](../measured-links.md#what-is-left) in the clock protocol.

Seeds 47100089 and 910000001456 once failed too, in ways that were not recorded. Both now pass, and that may be by chance.

**Tests.** `drills.KnownIssue.seed-7100234` and `seed-905000005740`. `drills.seed-2400001063` and `seed-905000003689` now pass, and were not traced.
