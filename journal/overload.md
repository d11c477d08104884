# A plant that is too heavy for its host

## Problem

Routers and nodes run in real time. When they fill the host, the threads that carry control get no CPU at all.

We first met it with 300 small nodes, and then on Larkspur itself. A salvo of all 9,000 routes carries the old flows and the new for 0.2 s, which is
more than 32 Zen 3 cores can do. In two of six runs the host then kept 30 cores busy until we ended it after 130 s. Our reading, which was not
traced, is a loop: the takes miss, a missed take keeps both its flows, and the replicas that would end it are starved.

## Options

| Option | Verdict |
|---|---|
| choose a longer default tick for a heavy plant | No. With 4 ms, Larkspur's longest path takes 43 ms of its 40, so routes would be refused. A plant file also does not say how fast its hosts are. |
| `up` refuses a plant that may not fit | No. The same 300 nodes took 15.6 cores, then 24.6, on one Zen 5 machine within an hour, and over 32 on Zen 3. The estimate is 16. |
| pin up to 90% of a CPU, not 55% | 13.9 cores against 15.6 in one pair of 3 s runs, but it lost frames on a slow day ([wide.md](wide.md#wake-ups-bound-a-host)). Not kept. |
| rank control above media | Not built. Replicas on media's CPUs were what [made salvos miss](salvo-tail.md). |
| media takes no real-time priority if nothing is pinned and twice the estimate exceeds the CPUs | No. A plant that needed 14.5 of 16 CPUs then [lost up to a third of its media](peers.md), and none with the priority. |
| never withhold it, and rely on the last row | No. With Larkspur on 6 CPUs, an ordinary job of 0.05 s there took 4 to 9 s. |
| **`up` warns at twice the estimate, and withholds the priority only if the estimate itself exceeds the CPUs** | Kept. It knows only the first routes. |
| **a process that is late for 0.5 s on end leaves real time for 2 s** | Kept, for overloads that come later. It returns whatever happened meanwhile, since on a busy host an ordinary thread may never be on time. |

## Result

Afterwards two of three runs of that salvo on Zen 3 ended in their usual 10 s, with 0.5% and 0.8% of frames bad. The third was cut off 20 to 30 s in,
and followed two overloaded plants, so it shows neither way. Three other plants that overloaded that host ran out their time limit in 3 of 9
runs. So the evidence is thin, and an overloaded plant is still of no use: it loses 3% to 13% of its frames, and nearly every take fails.

Those runs withheld real time from any crowded plant.

## Was the plant wrong, or the judge?

In four overloaded runs the judge reported `lost_change` (8 to 3,749 times), in two of them `unnamed_cut`, and in one `false_live` 32 times. Only the counts were kept.

Stopping Larkspur's processes at random, for 40% of the time, left 19% of frames clean and gave no such report. It recovered before the last lookups. So we
squeezed an eighth of Larkspur onto one to four CPUs, twelve times, for 10 or 40 s, and eight times with the judge too. That gave all three, and `rejected_fired`.
We then started the plant again on its stored log, and looked up each salvo that a report named.

| Report | What the log held |
|---|---|
| `unnamed_cut`, all 3 examined | the very frame, named after the judge's last answered lookup |
| `rejected_fired`, both | no such salvo; another, for the same destination, had been renamed to that frame |
| `false_live`, all 20 examined | the take had ended as `failed`, so the old source was rightly `live` |
| `lost_change`, 21 examined | 10 had failed, 10 were renamed up to 14 s late, and one had a later take behind it |

So nothing was lost, and no answer was wrong. The judge had taken an old answer for the last word. Where no lookup since was answered, it now reports `unasked`,
and the drill still fails. A take that a lookup shows still waiting, 2 s after its frame, is still called lost, though it may only be late.
The price is that a real fault can now be reported as `unasked`.

## Smaller rules of a busy host

A node that keeps stalling writes further ahead, by up to 40 ms (`fabric_write_ahead_us`). After two separate stalls of 12 to 40 ms, it stays at least 30 ms ahead for two minutes.

A router also counts as `slow` while its own host's network often holds its messages up by 8 ms. If the trouble returns with its flows, it is avoided for twice as long each time, up to 32 s.

An overload lasts at least a second, and then until the CPUs have room or nothing has been late for 20 s. Flows then return to the second plane over 1.5 s, unless both their paths pass a `full` process.

From `saturated` on, trouble adds little work. A router drops media that is too old for any destination (`fabric_packets_too_late`), and a take that has missed twice gets a new frame only once a second.
A node tells the [as-run log](../docs/as-run.md) only where each output's losses began. The rest follows once they have ended, at 100 to 500 runs a second. If the node dies first, the log shows one outage for them all.

A flow takes its other plane back at once if the one that it kept loses a packet, unless its node is overloaded or its media is late.
It keeps both if any destination on the node is set to take it on one plane alone.

When a flow has come ever later on both for 60 ms, and is now too late to play, its node takes it on one. That costs up to half a second of programme, once.

After a second with no lateness the node tries both planes again, and gives up before frames are late. If a try does cost frames, the next waits a minute. The drill is `narrow-uplink`.

Without that right, the first row's threads ask for short time slices, which as a rule puts them first from Linux 6.12.
