# A frozen leader, and clients that ask twice

## The problem

With the leader frozen, the slowest take needed 240 to 316 ms. Operators waited 200 ms before they asked a second replica, and the followers waited 66 ms before an election.
Shortening either has a price. A client cannot tell a frozen replica from a busy one, so its resends prolonged surges. And a follower cannot tell a freeze from a pause that is about to end.

## Telling busy from frozen

| Option | Against |
|---|---|
| Ask two replicas at once | It doubles every request, and the hints of every big salvo. |
| Acknowledge once, on arrival | The replica may freeze just after, and its client would then wait long. |
| Repeat that every 10 ms | 4,096 waiting requests would cost 400,000 writes a second. |
| Acknowledge from the HTTP thread | It would go on while the replica was cut off or hung. |
| **Say so at growing ages, from the machine's thread** | A browser cannot hear it. |

A replica says `102 Processing` once a request has waited 5 ms, and again each time that its age has grown by half. It does so only while it hears its quorum and its disk answers, since otherwise another replica would do better.
A client asks the next replica when it has heard nothing by twice the age of the last word, and 25 ms. Most takes are answered before the first word, and one that waits 2.5 s costs about a dozen.

Python's `http.client` takes a 102 for the answer, so it must be asked for. The request does that in `Connection`, which is for one hop only, so that no proxy is sent one on its client's behalf.

The console still asks a second replica after 60 ms. A panel has one connection to one replica, which forwards its presses again to a new leader. If that replica freezes, only the panel can go elsewhere.

## Finding out sooner

An election takes three round trips. So it is worth holding once the leader has been silent for about as long, but only if a request is waiting: otherwise nothing is gained.
A follower that holds a request now stands after a heartbeat and two round trips, which is 22 ms at Larkspur, and asks the voters to judge by the same.

- Twice the longest stall of the last 15 to 30 s counts in place of the round trips, if it is more, [up to a limit](#one-stall-set-the-wait). The follower's own stalls count as well as its leader's: hosts share their weather, and that doubles the samples.
- A voter that still hears the leader refuses, as before.
- There is no hurry in the first 2 s of a term, so that a new leader's extra work brings on no second election.

In `Raft.*`, a successor is ready at worst 43 ms after a freeze, in 100 seeds. With no request waiting it [takes up to 94](failover.md). With every host pausing for 5 to 30 ms about every 10 s, and requests always waiting, 58 pauses of the leader caused no election (one seed).
The first stall of over 12 ms on a calm host can cause one, if a request waits. So can planning a salvo of some thousands of routes.

## Figures

All are simulated, with no cost for work. The plant is `tenth.toml`, with `leader-frozen`'s events and salvos of 200. No take failed.

| The slowest take, ms | Seed 1 | 2 | 3 |
|---|---|---|---|
| before | 243 | 249 | 247 |
| before, asking two replicas at once: the most that a client can gain | 117 | | |
| the quicker election, asking two at once | 77 | | |
| **the quicker election, and the rule above** | 76 | 82 | 80 |

On all of Larkspur, with seed 1, `leader-frozen` had 77 ms and `leader-killed` 57, and no take failed.

**The gain is not shown on real processes,** where the followers' own stalls lengthen the wait. The only runs were of the tenth on four CPUs of an overloaded machine, in a build with little optimization, and the judge failed all six.
In three pairs, 77%, 53% and 66% of single takes failed before, and 40%, 65% and 82% after.

With a node frozen for 700 ms under a salvo that requires all, operators sent 925 requests for 855 salvos before, and 855 after.
In `runaway-client`, where the replicas themselves are starved and so say nothing, they sent 1,134 for 1,000 against 1,085, and 77% of frames were clean against 80% (one seed).

## One stall set the wait

On real processes the slowest take still needed 161 to 199 ms. A trace of three replicas on four CPUs showed why: some replica always had a stall of 25 to 50 ms in the last half minute, and so the wait was 54 to 107 ms, never 22.
An election needs both followers, so the worse one counts.

The wait for stalls is now at most 30 ms, about what an election costs, unless leaders have twice stalled for longer. A follower leaves out the time for which it was held up itself, which is what keeps a whole machine's stall from deposing anyone.
The weather above still causes no election, and a leader that stalls for 60 ms every 0.7 s is deposed twice at most. A fixed 22 ms was not built: most of that weather's pauses would depose a leader, and its open salvos would then wait for every node's promise.

**The gain is again not shown on real processes, and the aim of 100 ms is probably missed:** a killed leader already costs 92. In three pairs of six freezes, the slowest big salvo took 186, 121 and 123 ms before, and 146, 177 and 125 after.
The host stalled for 0.2 to 9 s of each 18 s, and for longest in the slower of each pair.

I guessed that singles miss their frame behind a new leader's backlog, and had their nodes pick for its first 100 ms. But without that, no single of the 18 freezes was late just then, so it was taken out.
Several were late about 600 ms after the freeze, when the old leader woke. That was not traced.

## A take behind a salvo that requires all

In that run with a frozen node, the slowest 1% of single takes needed 675 ms, before and after. A salvo that requires all waits outside the log, and later takes for its destinations waited behind it.
One that sets all of a route's levels now passes it, and the route ends as `replaced`. Its entry names the routes that it passed, or a new leader would let the salvo undo it.
Replicas keep those in memory for a request's life. A replica that lacks them, after a snapshot, only puts an unanswered salvo after the take.

The other design was to drop arming, and refuse an open entry whole. But such an entry must not cut on its bound, which P5 asks of a committed take, and reads would show routes as wanted that were then rejected.
Salvos across regions also vote by arming.

## What counts as a flood

On 44 machines the rule against floods refused 1.2% of match day's requests. It allowed every plant 1,000 routes a second with a burst of 1,000, which three big salvos in a second exceed, and one `full` process anywhere held the user back everywhere.

The rate and the burst are now a quarter of the plant's destinations, if that is more. In `Floods.*`, an hour of match day through a strained process has no refusal on Larkspur's 9,000, and over 1% by the old rate.
Past that, only takes that would pass a strained process are held. Counting each process's own share was the other choice, but processes that share a host share its strain, and each would have seen too little to act.

`fabric-lab verdict` called every such refusal unfounded, since it did not know that work takes time. It was wrong, and now judges as a real drill does. The judge's own rate grew with the product's, so it would still charge match day's refusals.
