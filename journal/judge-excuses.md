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
