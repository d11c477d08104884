# A surge at ten Larkspurs

## The problem

On 93 machines, 3,600 requests a second [overloaded the registry](scale.md) for 8 s. Late entries are renamed, which is more entries, and operators resend
after 200 ms, so it fed itself. `surge_bench` puts that traffic to three real replicas on one machine, with TLS, and with stand-ins for the other 1,080 processes. It is a test of control only.

The figures here are from a shared 32-core virtual machine with a load of 20 to 170, with the replicas at real-time priority. Compare only large differences.

## What changed

| Change | Why |
|---|---|
| Each task and message is told the time afresh | Behind a large salvo, a replica named frames and vouched for pushes by a time that was milliseconds old. |
| A plan's reservations pass to its timelines | The leader released every flow at the commit and reserved it again at once. A follower's hints waited for its accounts. |
| Late entries are forgotten in order, and a long queue of requests is surveyed every 5 ms | Both cost the most just when a replica was behind. |
| Three more threads share the socket writes | One thread took 11 ms to hint a large salvo's nodes, and as long to push to them, with the log's messages behind. |
| A snapshot's pieces are made off the disk's thread | Every commit waited for one. |
| New requests are [refused](../docs/salvos.md#overload) while answers stay late | See below. |

`surge_bench --seconds 15`, on seeds 1 and 2. The busiest second had 2,875 and 2,091 requests. Only the writer threads and the refusals were measured apart.

| | Reply p99, ms | Of 90,000 takes, missed a frame |
|---|---|---|
| before (658dd2b) | 50, and 5,452 | 2,551, and 65,947 |
| now | 35, and 24 | 88, and 47 |
| now, without the writer threads | 428, and 317 | 24,138, and 22,463 |

The second seed shows the collapse. Without those threads, the first did worse than the old code, and we did not find why. On 93 machines the registry [now keeps up](scale.md).

## Refusing

A refusal is `rejected` only before forwarding, and only if that replica neither holds the id nor has lately answered `unknown` for it. A node's request gets `unknown`,
since the network may deliver it again. Another replica cannot know of a first sending, so a client that has had no answer must not take a 503 as final. The command line and the console do not.

Past capacity (`--seconds 6 --changes 16000 --surge 20`: 9,400 and 14,300 requests in one second), refusing helped less than we had expected.

| | Reply median and p99, ms | Of 19,000 requests, refused |
|---|---|---|
| never refusing | 2,690 and 5,205; 575 and 1,305 | 0; 0 |
| refusing | 598 and 1,196; 529 and 1,246 | 839; 1,910 |

These operators have 128 connections to a replica, so most of the queue is on their side, where no replica can see it. While they also sent resends that had been answered
meanwhile, refusing was no help: p99 was 6,013 and 6,318 ms with it, and 1,571 and 7,850 without. It bounds the wait of requests that have arrived, and no more.

## What is left in the main thread

It is about 30% busy. Applying a 500-route salvo takes 1.3 to 1.6 ms of CPU at the median, and 2.9 at worst. The leader's plan for one takes 4.1 to 5.0 ms.
A quarter of the thread's samples are sleeping and waking, and a quarter are admission's trees, with 10% in one binary search, nearly all on its load from memory.

| Attempt, two runs each | Plan, ms | Apply, ms | Admission's share |
|---|---|---|---|
| none (four runs) | 4.1 to 5.0 | 1.3 to 1.6 | 25 to 27% |
| the search's keys in a vector of their own, a tenth the size | 4.0, 4.9 | 1.3, 1.7 | 25%, 24% |
| that, and fetching timelines and trees 16 routes ahead | 4.0, 5.0 | 1.1, 1.2 | 25%, 24% |
| the heap on huge pages (`glibc.malloc.hugetlb=1`) | 4.4, 5.3 | 1.2, 1.4 | 25%, 26% |

None was kept. The search fell to 5%, and the misses moved to the branch that it finds. Huge pages raised the worst apply to 8 and 10 ms.
`experiments/denser-trees/change.patch` is the first two, for commit 02fb7f5.

## The rules in detail

A replica refuses new changes while 64 are waiting and its answers stay 150 ms late, or once 4,096 are waiting.

Each second, a node may switch twice as many routes as it has destinations (at least 2,000), of which one client gets half. Later takes for the same destinations wait behind a salvo that is over its budget.
A user who keeps asking each second for over a quarter of the destinations, or 1,000 if that is more, is held to a tenth of that wherever a process is `full`. The rest get 503. Cues that are over 2 s ahead do not count.
