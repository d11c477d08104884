# The console

## Problem

A status page fails by staying green. Its feed stops, or answers late, or comes from a replica that has lost its quorum, and
the last good picture stays up. It must also list 9,000 destinations, on a machine whose cores belong to the media.
All timings here were taken on a shared machine, at a load average of 39 to 105 on 32 cores.

## Whole snapshots, not a stream of changes

The page asks for the whole state every 300 ms, and every age counts from the moment that it *asked*. Delay in a queue, in the
network or in the browser can then only make evidence look older, and no two clocks are compared. A pushed message has no such
anchor: one that sat for ten seconds in a socket looks new. With no state between replies, moving to another replica is only
asking elsewhere.

| For 9,000 destinations | Bytes |
|---|---|
| `GET /api/v1/destinations`, three levels (from [api.md](api.md)) | 2,700,000 |
| `/console/state`, two levels: numbers for names and texts, and `active` only where it differs | 218,229 |
| `/console/catalog`, once | 1,594,292 |

That is 0.7 MB/s a console: fine on a LAN, and poor over a slow VPN, where the page would go stale rather than lie. The three
replicas together took 0.31 cores with no console and 0.28 to 0.32 with one. An earlier run, while the machine's load rose, gave
0.48 and 0.54 to 1.08. Deltas were not tried.

A replica calls an output live on evidence up to 2.5 s old, so "3 s since the last reply" would have allowed 5.5 s. The reply
gives each node's age, and the test stops a node 1.2 s before the replicas to tell the two apart.

## When the script itself stops

Expiry by timer fails if the page's thread is blocked. So a cover is always about to fall, as an opacity animation that the
compositor runs alone, and each drawing postpones it. With the thread held in a loop for 6 s, Chromium's screencast showed the
cover after 1.92 s, and the page again 0.09 s after the loop ended. `performance.now()` may stop while a laptop sleeps, so
forward jumps of the wall clock are added to it; that has not been tried on a laptop.

## Pictures by way of the replica

Fetching straight from nodes would spare the replica a copy. But the browser would have to reach, and trust the certificate
of, every node. The replica asks the nodes instead, and does not wait for one that failed last time, so a dead node costs the
other pictures one timeout. Clocks and link loads are gathered in the same way, and not added to the nodes' reports, so that
they cost nothing while no console is open: 111 processes took 21 ms.

## Killing the leader, and getting it back

`fabric up` restarts nothing, so a real SIGKILL would leave a newcomer two presses from a dead plant. Pausing would not show a
restart from disk. The replica instead execs itself, which drops its threads, memory and sockets as a kill does, and the new
image waits 10 s before it starts. It keeps its process id, so `up` still stops it.

## React from Debian

The build must need only Debian's packages. Its Preact is version 8, without hooks; its React is 18 and brings four small
packages and no Node.js. Debian's TypeScript 4.8 and ESLint 6 come without typescript-eslint, so linting alone uses npm.
Lists keep only their visible rows (1,149 elements for the panel at 1920 by 1080, 377 for the status wall), and the wall's
9,000 shapes are a canvas on which only those that changed are drawn.

On the reference plant's 111 processes, 2,400 sources and 9,000 destinations, with media thinned to 5 frames a second and no
audio, in headless Chromium with no GPU, for 3 s each:

| View | ms between frames: median, p95, worst, at a load of 39 | The same at 104, redrawing ten times a second |
|---|---|---|
| panel | 17, 19, 30 | 19, 51, 79 |
| panel, scrolling 40 px a frame | 21, 38, 46 | 186, 378, 378 |
| status wall | 17, 18, 25 | 19, 83, 129 |
| status wall, scrolling | 17, 20, 25 | 128, 1599, 1599 |
| multiviewer | 17, 18, 27 | 166, 804, 804 |
| map; clocks | 17, 22, 31; 17, 18, 24 | the run timed out |

The page's thread was busy for under a third of the second run, so it was waiting for a core. While scrolling the panel, script
is under a quarter of the thread's work, and the rest is the browser's.

## What was wrong at first

- **Tiles of a fixed width** cut all 9,000 names to `room1-mon0…`, losing the one part that differs. They now fit the longest name.
- **The clock alarm was at half a sample, for every clock.** Audio mutes at 8.4 us a side, not 10.4, and only source nodes' clocks count.
- **The bad route was buried.** With all or nothing, every route comes back rejected, and the one that was locked came last.
  Routes with a reason of their own now come first.
- **A starved page blamed the plant.** When its own survey was late, it raised "not answering" against all 111 processes.
  It now says that it has no recent word.
- **The page worked out for itself whether a route had cut**, from status. It could not tell a cut from a later take by
  someone else. It now shows the registry's history.

## The rules in detail

A late answer clears only the routes that were sent. A page sends its changes one after another, so a resend never overturns a later one.
