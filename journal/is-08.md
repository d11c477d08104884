# IS-08 as a view of the routes

**Problem.** IS-08 describes a matrix inside one device: any input channel to any output channel. The fabric has no such matrix. A level plays one
channel or one run of channels of a flow, and that is part of its route. A second store of maps would need its own locks, undo, backup and as-run lines.

## What an input is

These were weighed on paper, and only the second was built.

| Option | Why not, or why |
|---|---|
| Each receiver, as on most hardware | A route cannot say "connected, but no channels". To unroute an output would disconnect its receiver, and routing it again would have no source to go back to. An input's channel count would also change with each take. |
| **Each audio flow of the plant** | Every route is a map, and every map that can play is a route, with no state beside the log. The cost is that `io` grows with the plant, so it is written on a query thread. |

## From a map to a take

An output is a level with the levels that go `into` it. For its own level, the search tries the present route and each route that gives some channel what is
wanted. Each insert then stays, is cleared, or takes the run that fits. The trial that changes the fewest levels wins, so commentary on two channels is a take of
the insert alone, and outlasts the next cut of the camera. A test draws 20,000 pairs of routes, and requires that the map of one can be asked for from the other.

IS-08's `caps` cannot say "one run, or one channel". `reordering: false` would forbid the swap and the doubled channel that the fabric can play. So the caps are open,
and a map that no route gives gets 400, with the remedy. Any map at all would need more than the 12 spare bits of a flow's id, in every place that stores a route.

## Where a scheduled activation lives

A node knows a take only by a digest of its salvo's id, and must list and cancel the activation after a restart.

| Option | Why not, or why |
|---|---|
| A file on the node | It can disagree with the log after a crash. |
| A new kind of setting | Editions, restores, adoption and failed takes would each need to know it. |
| **An IS-05 activation of each level that it sets, with one more field: the channels named** | All of those know it already. The two APIs lock each other out and show the same mode and time. The action is read back from the take. |

## The device's version

IS-08 wants a new version at each change of a map, and the node and the replicas must agree on it. It is the last cut of any of the node's destinations that
has sound. Counting only cuts of sound would be quieter, but a replica keeps one paging stamp for a destination, and could not rebuild the device's after a restart.

## The suites

AMWA's nmos-testing (commit 264fb7a), [run as before](nmos-registry.md#the-amwa-suites), with a stand-in for `jsonref` too. IS-08-01 gave 31 passes and IS-08-02 41, and
neither failed or warned. Three tests of constraints could not run, since the fabric states none, nor could two that need a waiting activation. Two are manual.
The fuzzer ran 846,960 bodies, checking that each accepted one gives a route that plays it, and found nothing.

## Cost

`bench/channel_mapping.py`, on three CPUs of a busy host, medians of 20: `io` with 2,400 inputs took 12 ms. An immediate activation was answered, playing, after
13 ms for one output and 17 ms for 250. Those of 250 took 134 ms when sent 0.1 s apart, and not 0.4 s.
