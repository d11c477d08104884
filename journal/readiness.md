# The link offset that a route needs

## The problem

Admission asked for the transit of the slower plane, and a flat 8 ms more for two clocks. In one room, with a 10 ms link offset, a route played cleanly as a first route
and was refused as a take. On drawn plants 13 of 20 seeds had valid takes refused, all for those 8 ms.

Reading the playout showed that the rule was also too kind. Audio leaves when its packet is full, and at 59.94 frames/s a 4 ms packet may have only just begun when the frame ends.
Nothing counted that. On roomy plants the tick's slack had covered it.

## What a frame waits for

`src/plant/readiness.h` has the one rule, for admission, `check`, `apply`, `why` and the node's `protection`.

1. **Its last packet.** Video: the transit. Audio: also the packet that straddles the end, whose worst case is a packet less the greatest common divisor of packet and frame, so nothing at 50 frames/s with 1, 2 or 4 ms.
   Data leaves as the frame starts, and has nearly a frame to spare.
2. **With two clocks, word from each.** The source must finish an exchange after the frame's end (its middle, for a clock with no audio in the route), and then send a packet. Any flow of that clock in the
   route will do, so the earliest counts. The stamp is of the moment of sending, so a flow's lag hides the wait: audio that lags 10 ms needs nothing more.

| Allowance for the exchange | At the limit, on drawn plants |
|---|---|
| 8 ms, flat | valid takes refused on 13 of 20 seeds |
| one exchange, the parent's round trip and a wake-up: 2.5 ms | 2 of 10 seeds muted one frame in 2 s |
| **two exchanges and the round trip: 4 ms** | none muted |

The second row was my first answer. It forgot that noise spoils one exchange in a hundred, so that the frame waits for the next. The second exchange also covers a parent that has just been lost.

For the middle of a frame I first doubled the whole figure, round trip included. That pushed a data breakaway past its next packet, a whole frame later, and the `replant` drill refused it. It has its own figure now.

## One plane is enough

A route was refused if either plane was late, but admitted if that plane was dead. On a drawn ring, a router's death sent red the long way round, and takes that blue would have carried were refused.
The options were to keep that, to admit only with `force`, or to admit and say so. Overload is meant to shed the second plane before it refuses takes, and `protection` exists to say so, so it is admitted. Three things follow:

- The frame must be planned from the plane that is in time. The late one may have the flow nearer.
- A node cannot see from packets that a plane would be too late for two clocks, since the word always comes by the faster one. So it asks the same rule before it says `both`.
- `check` warns of it, and `drain` and `apply` count such routes as left on one plane.

## Checked both ways

`AtTheLimit` in `tests/drills/drawn_test.cpp` adds 60 destinations to a drawn plant, with drawn routes and breakaways, as first routes, which bypass admission.
With exactly the link offset that admission asks, every frame must be clean. With less, by only what a short run may never show (each process's worst wait, jitter, the phase of the exchange and of the next packet), none may be `live`.

That test found one more way to play: a clock's word also comes by other destinations' flows on the same node. Admission does not count on those, since the next take may remove them.

## Reach

`fabric check` called every far source an error for a tight monitor. It now lists reach exactly, for every source. Trying each pair is 2 billion on ten Larkspurs, so sources that differ only in
their choice among equal paths are cleared together by the slowest such path, and only the rest are tried one by one. The whole check takes 0.8 s on `many-nodes` and 2.1 s on ten Larkspurs (one run each, on a busy machine).

## Data flows

Every data flow counted as one 40-byte timecode packet, though a foreign one may carry 1,400 bytes a frame. Now it counts as `bytes_per_frame`, or as the most if it declares nothing, and its input drops
what is larger, so that the figure holds.
