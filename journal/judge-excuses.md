# What the judge excused

## Stalls that were the plant's own

A real run was inconclusive, not failed, if its misses fell in stalls of the host. Any wait of over 3 ms in the run queue counted as one, and so 46% of a
calm Larkspur was a stall. Most of those waits were one router behind another.

| Evidence | Whose doing | Now |
|---|---|---|
| a probe wakes late, and did not wait in the run queue | the hypervisor's | a stall |
| a probe waits in the run queue | some thread of this machine | not a stall |
| a thread in real time waits | another in real time, so the plant or the judge | not a stall |
| an ordinary thread waits | anybody's | a stall only while other programs use over 15% of the CPUs |

The kernel does not say whom a thread waited for. It gives idle time in hundredths of a second, so the others' share is known for each 200 ms and no finer.
One stranger on one pinned CPU of 32 therefore excuses nothing. We took the stricter error. A calm Larkspur then had 56 ms of stalls in 13 s.

## Narrower excuses

| Was | Now |
|---|---|
| a route on two clocks had 8 ms less slack | the wait that the manual gives, about 5 ms on Larkspur |
| a plane was too slow if the product's `readiness` said so | only if the judge's own, rounded-up figure agrees. An exact copy would share the product's mistakes, and the rounded one alone would excuse more than before |
| with no fault, any cancel within up to 550 ms of the cut could be too late | only one that was under way at the cut, or whose node was silent for 1 s |
| `failed` could outlast an acknowledgement, and any acknowledgement cleared any destination | neither |
| `cpus` excused a missing plane | using 45% of the CPUs does. It was two thirds until shedding learned to settle lower |
| any failing seed showed that a planted bug was found | only the violation that it is known to cause |

Of 2,000 fresh seeds, two failed afterwards. Both were clock mutes, and the one that we replayed failed before too.

## Lost changes and unfounded refusals in an overload

A quarter of Larkspur on three CPUs gave both. The refusals said "no quorum", and the replicas' logs agreed: one had waited 618 ms for a CPU, and the lead changed
hands every second or so. The salvo with the lost route had been given three frames and was waiting for a fourth. We restarted the plant on its log, and the salvo was there, with every route accounted for.

So the answers were true, and both sides were at fault.

- The product put a busy replica below media, which on a full host is no CPU at all. [That is mended](full-host.md).
- The judge knew of no cause but faults and stalls. While a plant has filled its CPUs and is losing frames, such a refusal is now `unproven`, and such a take is `still_waiting`. Neither passes.

The run that never ended was waiting, for its full minute, for every destination to be live.

## The rules

| Fault | Excuses |
|---|---|
| a node is down, or its clock steps by 1 ms | its destinations and its flows |
| routers or links are down or lossy | a flow whose path they break in every plane |
| delay or clumps | a flow with under 3 ms to spare over that delay |
| a source loses an essence | that flow |
| a clock fault, delay, loss or asymmetry | clock marks on two-clock routes whose proof rests on that clock or link. In a strict run, only single frames if one plane brings the route untouched |

A frame of a [fallback](../docs/fallback.md) is checked byte for byte, and counts as one that its route lost. It needs that route's excuse, within the wait to return.

### A link offset that changes

A frame is timed by the due time that it states. At the end, that must be exactly what the announced changes give, whenever the judge heard of them.
An earlier offset is right only if the node has not yet shown the change, and some fault, however mild, touched the node or its way to most replicas from within 1 s of the change until 2 s before the frame. The judge does not know what the node really heard. Otherwise the frame is late.
Takes must then cut at their instants by that offset, and be logged so. When it jumps down, only the frames that were due before the jump may be late or skipped.

### What excuses a split

One replica's failure excuses nothing. Each destination that missed needs a fault just before the cut: in two replicas, its node, a new flow's source
or path, or the way from the replicas to it.

### What excuses a withdrawn take

A cancelled or failed take may fire only under a fault, or if a stall or loss was seen to hold up its cancel. It must be put back within 3 s of the
last fault, and no answer may have said that it was stopped.
Until its node can have heard of the withdrawal, the put-back of a later take may give it a level that the later one had.
