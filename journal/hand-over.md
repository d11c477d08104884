# Handing a node over

**The problem.** Stopping and starting a node cost its destinations, and its sources' viewers, up to 0.8 s. The new process must load the plant, lock its
clock, hear its routes and fill its feeds, and it cannot begin while the old one holds the ports. Takes under way came out as `resumed` or `unconfirmed`.

## The designs

| Design | Why not, or why |
|---|---|
| Pass the sockets and one message with all the state; refill the feeds by backfill | Not built. The clock is thousands of lines that change often, and would have become a format between releases. The successor would trust a bound that it had not measured. It would ask for the past of every flow at once with under a frame to spare, and nobody would know beforehand that it could play. |
| Give the successor ports of its own, as a second node | Not built. Routers, paths and the registry would all have to know of two processes with one name. |
| **Replay the old process's inputs into a silent successor** | Chosen. The node is a state machine with no I/O, so the same calls bring a second one to nearly the same state. |

The clock needed almost nothing. A Sync carries the other end's stamps, and `on_clock_sent` gives ours, so a successor that is told both measures every link without
sending. Its feeds, ledger, appointments and backlog fill by themselves. What is said once, or must be exact, goes in a `Legacy` every 100 ms and again with the
offer: timelines and what has fired, link states, routers' joins, each flow's next packet, the seals' counters, and the run by which the registry knows the node.
It is sent often so that the last one changes little, and so that the successor can show that it plays whatever the old process plays cleanly.

**The successor lives in the old process's time.** It polls when the old one polled, with that reading. Polled by its own timer, it could run ahead of its media, and its own start-up
would count as stalls.

**The baton** is one word of shared memory. The old process sets it and falls silent. The successor takes it by compare-and-swap, or the old one takes it back after 2 to 4 ms.
A message would not do: a successor that froze and then read a stale offer would play beside the old one.

**One dial.** Two filters on one oscillator differ by their errors, which on a noisy link can be more than a sample. A picture from the old process and sound from the new would then be
"one clock" and out of step. So the successor's dial is overwritten with the old one's every 4 ms, while its bound stays its own measurement, plus its distance from that dial.

## What went wrong

| Seen | Cause | Now |
|---|---|---|
| 3 and then 5 of 300 simulated seeds muted two-clock audio for 1 to 6 frames | Overwriting the dial set it back by nanoseconds, and capture took that for a step and withheld its bound. I first blamed the Syncs' numbers and timing, and passed those on too. That did not mend it, and is kept because it is exact. | Under 5 us of that is no step. |
| 1 of 4,000 seeds was misaligned by 992 ms | A source's clock stepped that far ahead during the rehearsal, and came back. Each process keeps what it captured while ahead, and they need not have got equally far. | Neither hands over while anything that it captured before a step back could still play. |
| An output node took 3.3 s, and a source node 1.1 s | A locked listener asks its routers only every 40 ms, and the successor hears no more than that. | The old process asks as a new one would: 1.3 s. |
| The successor could not have the web port | It had inherited the listening socket by being spawned, since Asio does not close on exec. | It is spawned with nothing open. |
| A foreign input's port was "in use" | Inputs try a port, close it and open it again, and the first try used up the inherited socket. | Inherited sockets are copied. |
| Found by reading | `encode` leaves out a take's `late`, so the successor would have fired a take that no replica had vouched for. | It is passed on. |

## Measured

In simulation, 5,500 seeds of the search were given four more hand-overs each, among their usual faults. One failed, the 992 ms above. It passes now, but
on a later commit, so the cause is by reasoning. One seed in ten now draws a hand-over; of 6,000 such seeds one failed, and does so without any.

On a quiet 8-core virtual machine, two real runs of the `hand-over` drill made 16 hand-overs and lost none of 38,400 frames. One take in the second was renamed, as its entry left the registry late.
Plain RTP through two nodes kept every sample, picture and sequence number across a hand-over of both.

**A quarter of Larkspur on that machine lost frames.** Each run is 21 s, with nine nodes restarted in turn and 2,362,500 frames. Every hand-over succeeded, and nothing was misaligned.

| Run | Frames not clean | Salvos failed, of 11 | Withheld CPU |
|---|---|---|---|
| no restart | 0; 2 | 0; 0 | 0.19; 0.05 s |
| stop and start | 61,276 | 3 | 0.09 s |
| hand-over | 1,448; 6,582 | 0; 0 | 0.13; 0.03 s |
| the same, and the old process exits at ordinary priority (a later commit) | 17,981; 15,460; 26,097 | 0; 0; 0 | 0.69; 1.17; 1.57 s |
| the same, and the successor starts on the disk's CPU (later again; dropped) | 30,048; 27,222 | 0; 0 | 0.04; 0.08 s |

A 40 s run with fifteen hand-overs lost 1.9%, and one salvo of 20. The losses fall on all nine output nodes, and processes that have no part in a hand-over report stalls of up to 107 ms. So the whole
host is held up, and it is not the switch that loses them. I guessed that taking and freeing a process's memory did it, but neither remedy in the table helped. The cause was [in the lab](bugs/hand-over-on-a-busy-host.md).

## Big pictures

Nodes with big pictures used to refuse, since other threads receive, copy and pace for them. The replay is the same, with these rules.

| Part | Rule |
|---|---|
| a port's twin sockets | They have names and are passed on. Neither process opens more meanwhile, since the kernel's filter counts them by age. |
| ring slots that are lent to a feed | The old process sets media aside while its offer stands. If it froze in a copy, it could otherwise write into a frame that the successor had published. The successor lends none until it is on air. |
| pacing threads | The old ones halt for an offer. The successor steps its own by hand, 2 ms behind, since it can skip forward to the old process's next packet but not back. |

**The first version swamped the node that it was to relieve.** It was clean on Zen 5. On a slower host one 2160p50 flow lost 57% of its frames, and four of 1080p50 lost 92%.
The copy for the successor was made with the machine lock held, into small pages. It is now a job of the thread that brought the batch, into huge pages, the successor
draws no picture that nothing reads, and a node that falls behind all the same calls the hand-over off.

**An older fault showed.** Three of five real runs marked one to four frames, and a simulated hand-over took over 3 s. We suspected the threads, but tiny pictures did it too.
A stream that is left and soon joined again is ignored until the join is answered. The successor sent its leaves at other hellos than the old process, so it waited for answers to questions that
nobody had asked. It now keeps no such tails of its own, and takes the old process's. The test is `drills.hand-over-amid-rejoins`.

## Left open

- What the clock has learnt of its links before the rehearsal is forgotten, as in any restart.
- `MAINPID` was checked against a mock socket, and never under systemd. Two different releases were never tried.
