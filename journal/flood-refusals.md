# A flood that was refused, though it was being served

## The problem

At 30,000 changes a second, 0.6.0 refused about 0.6% of valid requests where f81a84a refused none. The rule for refusing was the same in both.

The first guess was a new stall, such as a snapshot. `surge_bench` now shows each replica's longest turn and write, and in the calmest run those were 17 and 7 ms. So it was wrong.
These are `--cpus 8 --watchers 50 --seconds 8 --surge 1`, three runs each in turn on 32 cores. The later commit was built with frame pointers.

| | Refused, of 51,947 | Takes missed, of 240,000 | The leader's thread, CPU s | Withheld, s |
|---|---|---|---|---|
| f81a84a | 0, 0, 0 | 2,201, 1,935, 1,633 | 6.0 to 6.3 | 1.1, 1.1, 1.9 |
| 31b2908e | 1,438, 7,276, 11,696 | 1,069, 4,609, 7,440 | 7.0 to 7.1 | 0.8, 5.5, 9.3 |

**Refusals.** Each change had come to cost a sixth more. That halves the leader's spare time, so the queue behind one big salvo lasted over 100 ms. Answers that were 40 ms late for so long counted as overload,
though in the calmest run every one came within 94 ms.

**Misses.** A margin rested on the last 64 salvos. In a flood those span 10 ms, and know nothing of the next big salvo.

**The roofline.** The leader's thread has 33 us for a change at 30,000 a second, and 17 at 60,000. On that host it used 29. A change touches about 80 cache lines, or 2 us if they overlapped.
The rest is spread thinly: no function has over 6%, but for the allocator's 15%.

## What changed

| Change | Why |
|---|---|
| Refuse at 150 ms late | Clients ask a second replica at 200 ms. Until then a queue does not feed itself, and a late take is better than none. |
| In a flood, count the tail of seconds of arrivals, and allow one take in 10,000 to miss | It costs each take up to 30 ms, in a flood only. |
| The leader's pushes gather for 100 ms | With three replicas they are only copies, and they shared a thread with all the log's messages. |
| Entries are written and sent every 1.5 ms | A batch wakes as many threads as one entry does. |
| The table of slowest ways holds routers only | 3 MB in place of 28. |

In `--model`, before the fourth, 0.02% to 0.04% of takes failed. They were not measured apart on real processes, which need a quiet host of 32 cores.

Turning off the allocator's fast bins lost: the model's leader used 2.98 s against 2.69, and 0.49% of takes failed, in one run side by side.

## Result

**Nothing is refused, but the target of 0.1% failed and 110 ms is missed.** These are three runs of 5af76e1a, on another host than the table above.

| Withheld, s | Refused | Takes failed | Small salvos' p99; big salvos' median and slowest, ms | The leader's thread, CPU s |
|---|---|---|---|---|
| 1.1 | 0 | 0.43% | 408; 212, 432 | 7.0 |
| 0.4 | 0 | 0.15% | 134; 102, 175 | 7.0 |
| 358 | it did not end in 45 s | | | |

The leader's thread is as busy as before, so the last three changes show no gain on real processes. In the first run clients resent 10,131 requests over four seconds, and none was refused, though answers took 200 ms and more.
Most of that queue was probably in the clients, whose connections are few. The next step is to take work off that thread: applying, recording and pushing need not share it with planning.
