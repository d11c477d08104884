# Clocks that step together

## The problem

A source was confirmed by any one parent that agreed with it. So these played misaligned and `proven`: a source that was out for 8 to 100 ms and came back
(the next good exchange confirmed across the bad ones), a source that stepped with one of its routers, and a whole venue that stepped by 30 us.
The group agrees with itself, and only the links around it can tell.

## Options

Only the last was built. The others were ruled out on paper, by Larkspur's furthest venue: 12.5 ms from the core on blue, with 13 to 22 ms of its 40 ms link offset to spare.

| Design | Why not |
|---|---|
| The stamp's confirmed time reaches to the root | A round trip to the core and a relay at each hop: over 40 ms, so every breakaway between venues is muted. |
| The same, by one-way messages from the root | It fits only with an exchange every 2 to 4 ms on every link. It is blind to a step that includes the root, for as long as the slowest link's delay. Noise can hide a one-way advance. |
| Every link's confirmed time travels to every destination, always | Sound, but it is a message a tick on every link (about 75,000 datagrams a second more), or a table in every trunk datagram that grows with the plant. |
| **Links speak only when they slip, and destinations look for a steady path** | Nothing is sent in calm, and packets are unchanged. |

The price is that silence is taken for consent. A frame that is written before the testimony arrives plays. Testimony and media share their links, so what holds up one mostly holds up the other,
but a link offset with under 18 ms to spare can let through the frame in which a venue steps. If the next design of the trunks has a free place for each link's confirmed time, the third option closes that.

An early message is the signal because noise and queues only delay. One is enough, where about 1% of exchanges are late.

## Cost

Routers between sources now exchange every 8 ms, not 16, which alone took Larkspur's clocks from 59,000 datagrams a second to 64,000 even with the other links slowed from 16 and 32 ms to 40.
A source needs its 2 ms only just after a frame ends. At 4 ms for the rest of the frame the total is 49,600, with no pair muted. No wake-up was added.

Larkspur, simulated, with 600 changes a second: three steps of the furthest venue (30, -30 and -300 us) gave no misaligned frame in 3,150,000, and muted 21,060. Six calm seconds of `match-day` were all clean.

## Wrong guesses, and what found them

| Found by | Fault | Change |
|---|---|---|
| the search | Two sources of a venue that stepped together were in step with each other, but the sound after the step was out against the picture from before it. | Pairs outside the part with most of the clocks are muted too. "The largest part" failed when two venues stepped, and a dead router made up a majority until it was left out. |
| the search | Two steps 50 ms apart left both directions looking shorter, which passed for a change of path. | Exchanges in which one way gains what the other loses are counted. |
| the search | A venue stepped while its links were being measured afresh after a reroute. | A reroute that is alike both ways moves the filter and does not restart it. |
| the search | A source that stepped with one router held its old time over while the root was silent, and never compared it with the offers that it turned down. | It does. |
| a step of 300 ms | The step came back while the link was warming up. One block's round trip was short by the step, and stood as the best for 4 s. | The link starts again. At first that also threw away the only block from before a queue, so it needs a known round trip. |
| the search | A dispute with a node's second-hand time could never be cleared. | Only disputes between routers are remembered. |
| seed 200693 | A venue stepped just after its links grew by more than the step, so no message was early. | Three exchanges late both ways by the same unlike amounts are a slip too. |
| seed 4100315 | A link back from a pause counted as a fresh step at the source. | Only a measured slip holds a frame. |
| reading | When a root steps with its neighbours, clocks move to its new time one by one, each with a narrow bound. | A clock whose time moves by more than it had proved adds the move to its bound for 0.6 s. |

## Long links

The guess was that 130 ms is where drift over the round trip passes the 10 us that the plant file's delay is given. That is so, but mending it left bounds of 47 us at 140 ms and 4 ms at 300.
The rate was worked out from the round trip, and the round trip from the rate, since an exchange's two messages were a round trip apart. That loop diverges once the gap is longer than the blocks compared.
Each outward message is now set against the inward one that came as it left.

`reroute` had a cause of the same kind: the first four exchanges after a change were taken to straddle it, but on an 80 ms link twenty do. It also remembers the first path, in case the way back is missed.

## A step forward of 10 to 250 ms

It looks like a stall. Holding all media after every such gap would make each stall 4 to 6 ms longer, when it is already nearly too long. So a source sends the oldest 10 ms of the gap at once, and the rest when a link has answered,
which that media can wait for. A step then lets through at most 10 ms of early media, where it was half a second.

## A lost grandmaster

phc2sys keeps the kernel synchronised to an interface that nothing steers. The process now asks ptp4l, ten times a second and without waiting. Against two real ptp4l 3.1.1 on a veth pair, free running,
it said `lost` 0.8 s after the grandmaster was killed and `following` 1.5 s after its return. chrony was [asked later](host-clocks.md#asking-chronyd).

## What 18,000 more seeds and real processes found

Two seeds of 18,000 were misaligned and twenty muted for too long. The independent check saw one misaligned frame in 23 joint steps. Printing each testimony as a destination heard it gave the causes.

| Found by | Fault | Change |
|---|---|---|
| 1 of 250 drawn steps, at link offsets of 9 and 11 ms; none at 14 to 60 | The parent that stepped with the source confirmed it before the other had been asked. | All parents are asked as the frame ends, and the stamp waits for each that has a question outstanding. Waiting for every parent's latest check, asked or not, muted frames under 1% loss. |
| reading | A frame could be written 8 ms early, before a testimony was due. | It waits, but never past its due time. |
| the independent check | Every room played one frame 700 us out at the same instant, whatever its link offset. We guessed that a testimony had lapsed. It was an `apply`: a link that nobody had yet called blind joined the two parts. A drill then showed it at 3 of 6 phases. | An added link counts as broken for 2 s. |
| seed 8004719 | A venue's blip began 5 ms before one of its routers died. Its silence took 60 ms to count, by when the slip had closed and nobody asked. | Silence counts after 20 ms, and links answer for 100 ms after a slip closes. |
| seed 9004121 | A venue's blip came while both its links were being measured afresh, and its own two sources played on. | A minority behind such links is muted, though no step was seen. |
| ten seeds | A router that had just restarted called all its neighbours blind. They were taken for dead, so the healthy part had no majority. | A witness with no sound link of its own accuses nobody. |
| nine seeds | A second step fell between two blocks of a warm-up. Each round trip was whole, so nothing was thrown away, and the rate was wrong for 4 s. | A warm-up that no single rate fits starts again. |

The search then drew link offsets with as little as 12 ms to spare, and 7 of 5,000 clock seeds were misaligned.

| Seeds | Fault | Change |
|---|---|---|
| 8101421, 9106259, 9114503 | A dead router still joined two parts, by a link whose other end was too far away to say so in time. | A clock that a sound witness cannot hear joins nothing until it speaks. |
| 9113027 | A path grew shorter during a blip, and that excused the blip's slip too. | A shift excuses only a slip of its own size. At first it spared only smaller ones, and seed 700973 had a larger. |
| 9102233 | A link that could see again cleared the frames from while it could not, which on a 261 ms link were still to be written. | Blindness is remembered with the time that it ended. |
| 8102153 | A venue stepped 12 ms before a core router died, with 13 ms of link offset to spare. | None: silence takes 20 ms to count. |
| 8108345 | A venue's blip of 8 ms fell between the exchanges of both its links. | None: it would take more exchanges on every inner link. |
