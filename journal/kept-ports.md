# A process keeps its ports

**The problem.** Ports were dealt in the file's order at each restart with an edited file. Adding one router moved every node, so panels, firewalls and
monitors had to be set up again. A `port` key helped only those who had thought of it. Every process works out its neighbours' ports, so all hosts must agree.

| Option | Verdict |
|---|---|
| Hash each name | Names can collide, and every existing port would move once. Not built. |
| Keep only HTTP and panel ports, host by host | The file's order gives those same ports to another process. Not built. |
| Record them in the log | A process needs its ports before it can read the log. |
| **Record them in each host's `edition`, and settle differences as for editions** | Chosen. |

A host that takes a new file gives each process the ports of its namesake in the last edition. What is new takes its place in the file's order if that is free,
and else the first free place. They are stored as offsets from the base, and only if they differ from the file's order. An earlier release's folder needs nothing
added, since its ports follow from its edition.

## Hosts that disagree

A host that is empty, or missed a change, may deal other ports. A tag of the ports is part of each control greeting and trunk message, so such hosts take nothing
from each other, and a quorum has one set of ports. Each host starts again on the quorum's. Until there is one, hosts that are not on air follow the one that
knows of the latest restart or change.

## What went wrong

- Hosts were first ranked by their last restart alone. All note one restart within a moment, so the first test had a host that had missed an edit win, and move a router.
- The ports were first part of each edition in the log. A host whose `edition` was deleted would have started on the file's order and then been given others by its log. That was found by reading.
- Where two hosts share an address, an empty one that started first held a port that the other had kept. The other then refused to start, so the first never learnt. A host with kept ports now tries such a process again for 20 s.

## Limits

- Ports are dealt afresh if no host has a record, or if empty replicas form a quorum under `--new-plant` before they meet one. `up` names those that moved.
- Processes that are run by hand on one address, from separate folders, are not tried again. Start those with empty folders last.
- `fabric-lab`, given a running plant's file but not its folder, assumes the file's order.

**Tests.** `PortLayout` (300 drawn restarts), `Lookout`, `launch.SeveralHosts.KeptPorts`, `cli.Status`.
