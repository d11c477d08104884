# Measuring links, in place of believing the plant file

## The problem

Every drill made its long links with `delay`, which the product injects and so also knows. Real plants state `latency`, or nothing. A model that tested on links of
that kind found two bugs which no drill could have shown.

- Of the salvos sent to the leader, 45% missed their frame, and were told that their hints had been late. One structure held both the injected faults and the stated
  latency, and the least time on the wire was read from `delay` alone. On a real link that was zero, so the journey was taken for a hold-up.
- A link of 30 ms played black at a link offset of 55 ms. `check` found nothing, and `why` blamed the packets. A clock that is unsure by 30 ms outputs that much early,
  on purpose, and nothing counted that.

## What was built

A link has a **timing**, which plans read, and its **injected** faults, which the runtime reads. Clocks read both, since an injected delay is known to be even.

Each process already had a round trip from every clock exchange. It now floods, with its link states, how far each link is from the file, and how far its own clock **leans**.
`Paths` holds those figures and puts them in the ports that it gives out, so every function of a path follows them without a new argument.

| How figures reach the planners | For | Against |
|---|---|---|
| as editions | one mechanism | 61 methods run for each, and a changed link is replaced |
| through the log | all see the same figures | a cut-off node could not follow a reroute, and the log itself needs them before it can elect a leader |
| **flooded with link states** | needs no registry; a plant that is as stated floods nothing | processes differ for as long as the flood takes |

It was thought that all processes must derive the same slots, which would have meant the log. They need only agree on the phases, and those still come from the file.
A longer link just makes its router wait for a later slot, which each works out alone. The cost is up to a slot for each link whose delay is unstated.

A figure is the least sample of a 250 ms window, and moves only as far as three windows agree, in steps of 0.25 ms. A clock's step spoils two at most. The file is a floor for what
is planned, but not for the least time on the wire: a generous `latency` would otherwise pass late hints as punctual.

A round trip is split evenly, so a queue in one direction counts as half in each. Stamps in plant time would give each direction, and the leans with them, but a router's
step would then read as a delay of any size. That was not built. [What a link gains on the way back](bugs/queue-on-the-way-back-refuses-takes.md) is told apart without them.

## What the search found

`hidden_delay` gives a link a delay that only the runtime and the judge know of. Six seeds in ten now use it with nothing stated, and two with a `latency`.

| Of about 11,000 fresh seeds | Cause | Now |
|---|---|---|
| 6 never played | With a replica 84 to 100 ms away, elections timed out before their votes came back. | The log is timed by the measured round trip. |
| 2 muted a few frames | Not traced. | Kept as known issues. |

None gave a wrong answer. One known issue passed without further work: `both` never came back on a path that had grown during a queue.

The theme `clocks` keeps injected links, since two clocks prove nothing across an unstated one. A trial hid up to 30 ms in its room's links alone. That added 20 failures in 600 seeds, all of them mutes
or late protection, so one is kept as a known issue and the theme was left as it was.

On a tenth of Larkspur, simulated for 30 s with one seed, where links grow after the start:

| 38 big salvos | 0.6.0 | Measured |
|---|---|---|
| calm: failed; median | 0; 35 ms | 0; 35 ms |
| one room 30 ms further | 38; none landed | 3; 114 ms |
| all venues 100 ms further | 3 of 37; 498 ms | 2; 238 ms |

In the last, 41 frames were also lost 0.3 to 0.4 s after the links grew, before any figure had moved. 0.6.0 lost none in that run, but [does so as often](bugs/rejoin-as-a-link-grows.md).

## What is left

A lean is measured from the root, so it also costs routes that never cross the long link. In a site 43 ms from the root, a route within one node needs 88 ms. Not to lean would play it,
but could output late by as much, unmarked, which is what leaning was built to stop. Telling a queue from a link's own length needs a second error term in the clock protocol. Until then
`why` names the clock, and stating `latency` and `max_asymmetry` gives the time back.

Jitter, loss and usable rate are not measured. The clocks' own timeouts, and the pauses while a change moves flows, still follow the file.

## Overbooked links

Flows that leave a dead router take their new paths whether or not those have room. [Refusing such takes beforehand, and shedding in the routers](bugs/detour-is-overloaded.md), both cost routes that play.
So capacity is promised only against failures that have happened, and each replica raises an alarm. The accounts also hold room for takes that have yet to cut, so they only say
where to look, and the alarm counts what nodes report playing, in two surveys 0.5 s apart.

## Links between hosts

A file that injects faults between hosts, or leaves their capacity to the default, is refused only as a new one. The parser lists its objections and goes on, since every stored edition is parsed again
at each start. A link between loopback addresses keeps the default, being no network.
