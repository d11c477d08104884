# The work that was set aside after 0.7.0

Commit a124d363 holds work that was built on 0.7.0 and never released. Its own commits were lost, so it is one commit. The next puts the tree back. It was [merged after 0.8.0](merging-the-set-aside-work.md).

## What it held

- Panels and tally (SW-P-08, Videohub, TSL 5.0), JPEG XS and H.264, SRT gateways, channel maps and IS-08.
- Arming a salvo before its frame is named, a link offset that changes on air, kept ports, a second ring layout, and forwarding in the kernel.
- Work on CPU use and on large plants, drills with recorded weather, and some bug fixes. Its journal pages describe each.

## What it measured

These are its authors' figures, and were not taken again.

| | |
|---|---|
| salvos on uneven networks, simulated | none of 509 missed |
| 27 machines | none of 45 big salvos failed; p99 255 ms against a target of 200; 99.93% of frames clean against 99.99% |
| slowest take with the leader killed, and frozen | 226 and 297 ms |

## Why it was refused

CI failed on it three times, and `.ci/run` never passed on it whole. Once the disk was full. Once sound stayed muted in `independent.Promises`. The last time four `nmos_node` suites failed under the sanitizers,
as they also do by chance on 0.7.0 ([steady tests](steady-tests.md)). It had four wrong results open: a false `both` between rare bursts, a dead node's take that aired through a lock,
a wrong source in seed 92000009416, and a masked clock step.

Testers had meanwhile found many faults in 0.7.0 itself. Those come first, and are fixed on the released code.
