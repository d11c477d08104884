# Failing over within a few frames

At peak load the worst take was 240 ms when the leader was killed, and 390 when it was frozen. The log alone needed under 100 ms, so most of the time was elsewhere.

## The floor

With 3 ms between replicas: the news (3 ms), a pre-vote, a vote and a first commit (6 ms each) and two syncs make 22 ms. The take then costs what it always does, less what its hints
have already done. A freeze gives no news, so it adds whatever silence is tolerated.

## Where the time went

| Cause | Cost | Change |
|---|---|---|
| A follower forwarded its requests on the new leader's first message. That leader cannot plan until its first entry commits, dropped them, and they came again 100 ms later. | 100 ms | The leader keeps them. |
| A closed connection was ignored. | 75 ms | The runtime passes it on, and the first in line stands at once. |
| A pre-vote that came a moment before the voter's own timeout was refused, and so elections waited a heartbeat longer than loyalty. | 10 ms | The voter answers when its loyalty ends. |
| Followers that had never spoken did not know each other's nonces. | one round, at times | They greet twice a second. |
| A replica that woke from a freeze of over 950 ms refused what waited for it, a round trip before it had a quorum again. | 10 of 840 takes failed | It holds them for 350 ms. After 2.5 s it still refuses: those clients have given up. |

The costs are read from the code. The changes were measured together, apart from the log's own share: a new leader is ready at worst 22 ms after a kill and 94 ms after silence, in 200 seeds each.

| Worst take, ms | Before | After | After, client asks again at 60 ms |
|---|---|---|---|
| killed; quarter Larkspur, simulated with costs, 12 failovers | 237 | 76 | |
| frozen; the same | 257 | 245 | 129 |
| killed; Larkspur, real processes, 32 cores, 6 failovers, salvos only | | 94 | |
| frozen; the same | | 245 | |

The simulated "after" includes other work on naming frames. In the real run with kills, 2 of 1,499 single takes failed. On a shared 8-core machine that withheld 0.7 to 4 s of each 18 s run,
the worst salvo that kept its frame was 120 and 153 ms when killed, 245 and 254 when frozen, and 133 to 141 with the quick client. In one more run each of the first two, a salvo missed its frame, and in all of them 1% to 12% of single takes did.

**A freeze is now bounded by the client.** A request in a frozen replica's socket is known to nobody else, and the drill's operator asks a second replica after 200 ms.
I left that default alone, since changing it would only change the measure. The commands wait 1 s and the console longer; teaching them to ask two replicas at once is the next gain.

## Silence

I meant to lower the least tolerated stall from 50 ms to 40, for 10 ms a freeze. But the first stall on a calm host comes without warning, and taking up an edition of Larkspur alone takes 40 ms. It stays.
Above that, patience is twice the longest stall lately seen, to 200 ms. Silences longer than that are failures and teach nothing, or each freeze would make the next one dearer.

Simulated `stormy` and `slow-machine` had no election beyond the first, before or after. On the shared machine, 6 of 12 runs had one more than their faults explain. The one that I traced came 0.8 s after launch.

Skipping the pre-vote after a closed connection would save 6 ms, and let one broken connection depose a healthy leader. Not done.

## A slow leader

Each replica measures how long its late wake-ups and writes would hold up a request at a random moment, and followers report that in their acks.
The first version never fired on a leader that lost 30% of its time: the stalls averaged 4 ms, and most of each passed while the replica slept. Counting half a heartbeat more for each, and a threshold of 1 ms in place of 1.5, made it hand over.
Over 12 simulated seconds, single takes of a source in the room went from 53 ms to 33 at p99, between two builds that differ in other work too. Leading is more work than following, so a replica that hands over goes on reporting its old figure for a minute; otherwise the lead would circle on an overloaded plant.
