# Why salvos failed on starved machines

## The problem

In two runs of Larkspur on 44 machines, the hosts withheld about a fifth of the CPU time, and 87 of 90 big salvos failed. The build before picks failed 45 of 45 there.
Each failed route was matched with the reason in its last look-up. A take can have several causes.

| Cause | Big salvos, of 90 | Singles, of 8,982 |
|---|---|---|
| refused: a router or node had "no CPU time for another flow" | 57 | 232 |
| refused: its output was shed | 46 | 174 |
| refused: its node "cannot keep up" | 31 | 53 |
| late, nearly always because its media had not come by the bound | 62 | 219 |

Few were late for their entry. Ready to cut was 80 ms in the first run, but 35 of its salvos reached their bound, so it says little of the margin.

## A refusal that relieved nobody

No process was ever seen `saturated`. The refusals named ones that were `swamped` by their hosts' stalls, with under 40% of their CPUs busy on the worst. Routers were so two or three times as often as the nodes beside them, which have real-time priority.
A swamped process now refuses new flows only if the plant uses over 60% of its CPUs. That was the only cause for 8 big salvos, 629 small ones and 232 singles.

## The wrong plane

In 93 cases a flow was late between two machines that were not starved. Of these, 34 crossed the most starved red core router and 32 the most starved blue one, where chance gives 12 each.
With both planes that should cost nothing, so the flows were probably on one: the one node whose counters were read gave up a second plane 3,099 times, and a node kept the quicker by the links' delays alone.

A node now keeps the plane that goes round a strained host, if both are quick enough. It counts only hosts that one plane passes and the other does not, so nothing changes on a single machine.
A new flow on a busy host gets both planes at once if only the quicker passes such a host.

## The result

Simulated stalls of 65% set off neither rule, so only `StarvedHosts.*` tests them. One more run had both, on another set of machines that withheld 15%, so the comparison is loose.

| Of each run's 45 big salvos | Before | After |
|---|---|---|
| failed | 45, 42 | **43** |
| had a route refused for another flow; singles | 31, 26; 104, 128 | 2; 2 |
| had one refused as shed; since its node could not keep up | 33, 13; 20, 11 | 21; 12 |
| failed away from slow nodes | 21, 18 | 15 |
| share of singles that failed | 9.5%, 6.1% | 4.7% |

**That refusal is gone, and big salvos fail as before.** Media is still late between machines that are not starved, so the choice of plane has no measured gain.
A salvo of 500 routes touches every room machine, and fails if any is losing frames. Even the bare loop lost 9% of its frames on the first set.

A later bound was not tried. It would turn some failures into takes of a second, and hold up every healthy node for as long.
