# Late frames on match day

**No stall was found, and no code was changed.** The cause of the figure below is not proved.

## How it showed

A model that measured the release ran `fabric-lab drill match-day --seconds 30` four times each on 8e2a9ee0 and on 0.5.0 (f81a84a).
They had 504 and 17 late frames, so two runs missed the drill's limit. The host withheld up to 12 s from the first build's runs, and up to 3 s from the second's.

A node of Larkspur's rooms writes the frames of all its destinations in one turn, 250 at a time. So 504 frames can be two or three late turns.

## What was compared

Another model compared 61ff038f with 0.5.0. Both had temporary probes for the thread's CPU time in each turn, and for how long before it was due each frame was written.
The machine was shared, and had no instruction counters.

### In the simulator

Both builds get the same seed and the same stalls. Each run is 4 or 5 s of match day's traffic, and the judge found every frame clean. The counts leave out the start-up.

| Trouble | Frames written | 0.5.0 | Now |
|---|---|---|---|
| none | after they were due | 0 | 0 |
| two routers paused for 30 ms, a router killed, a link delayed | after they were due | 0 | 0 |
| all processes stall together, for up to 12 ms | after they were due | 0 | 0 |
| each stalls alone, for up to 14 ms | after they were due | 1,750 | 1,750 |
| two routers' clocks step | with under 1 ms in hand | 7,906 | 8,640 |

With no trouble, both write nearly every frame 6 to 8 ms before it is due.

### On real processes

Seven runs of each, of 14 to 30 s, had 6,533 late frames on 0.5.0 and 1,803 now. The four of each with the fewest stalls of the host had none.
The next figures are from such runs.

| | 0.5.0 | Now |
|---|---|---|
| a node's turn of writing frames: median, p99.9 | 0.28, 0.58 ms | 0.40, 0.86 ms |
| a node's report: median, p99.9 | 0.56, 1.1 ms | 0.75, 1.5 ms |
| nodes' turns over 2, 3 and 5 ms, of about 400,000 | 29, 6, 1 | 202, 20, 2 |
| routers' turns over 2, 3 and 5 ms, of about 340,000 | 480, 11, 2 | 411, 17, 3 |
| CPU time of the nodes' turns, in 28 s | 86 s | 96 s |
| and of the routers' | 123 s | 121 s |
| frames with under 2 ms in hand, of 12.6 million | 1,151 | 3,768 |

## Ruled out

- **The wait of up to 3 ms for word of a clock.** It begins only when a frame is due, and with no fault next to no frame is left by then. In the one pair of real runs whose counters were read, no clock gave testimony.
- **Blocking.** In a trace of 11 s, the media threads' only uninterruptible sleeps were changes of CPU, in both builds. They made no `munmap`, `madvise` or `mprotect` call, and had as many page faults.
- **Reports after a link changes,** when `LonePlanes` works everything out again. The longest in the simulator took 1.4 ms, against 2.0.
- **The new checks of interfaces and of the edition.** Neither runs in this drill.

## What did change

The nodes do about a tenth more work. The largest part is `Punctuality`, which judges each plane at every frame, and takes 2% of the whole drill's CPU time.
It adds about 0.1 ms to a turn of writing, and a report takes 0.2 ms more. Nodes that share a CPU all write at the same moment, so their last frames have a few tenths of a millisecond less in hand, of about 10 before one is late.
In one pair of runs, `late_turns_ms`, `turns_by_understudy` and `takes_missed` were each about twice as high, but so were the host's stalls.

So a stall of the host that was just short of costing frames may now cost some. That is too little to explain 504 against 17, and the host's own stalls are the likelier cause.
To settle it would take many more runs, compared by the time that the host withheld.
