# Regions

## The problem

One registry, one map of links and one table of flows reached every process. On real machines, ten Larkspurs with almost no media never came up whole ([where the time goes](where-the-time-goes.md)),
and the ids stop at 37. Distance meets the same limit sooner: with a replica on each of three continents, a take within one building waits about 150 ms for one abroad, and stops when the building is cut off.

Two things were asked of any design. A plant that names no region must pay nothing, and no process may hold a table of the whole plant's flows or processes.

## Options

Only the last was built. The figures for the others are counts.

| Option | At a hundred Larkspurs | New code | Verdict |
|---|---|---|---|
| Split the registry, and keep one numbering and one mesh | 720,000 flows and 11,100 processes in every process, past both limits of the ids | least | It only moves the failure |
| Ids of a region and a number, everywhere | sparse tables | every table that is indexed by an id, in every role | A look-up more on each packet, also with no regions |
| A pool of tie-line inputs, given a source at each take, as spare inputs are | any source, with no table | a second commit, in the source's region, before a cold take can fetch; tags, history and the as-run log must name what the input carried | A round trip more, and a take would depend on another region's log |
| **Each process derives its own region's plant, with what that imports. Tie lines translate** | grows with the imports | about 2,100 lines, three quarters of them in new files, nearly all in new files | Chosen. The registry, mesh and node hardly know of it |

## The design

**The view** (`plant/region.h`). `Division` sorts the file's entries by region without reading them. The region's own are read by today's readers, and get today's dense ids. Then, for each region that it has tie lines to,
`read_ties` reads that one's topology and sources, and appends the imported sources with their nodes and that region's routers. Those are `remote` rows: real names, links and delays, so admission,
transit, hurries and slots work unchanged. `present()` skips them, which keeps them out of every list, quorum and wait. One stand-in router for each region would have been smaller, but loses each source's own transit and clock.

**Tie lines** (`mesh/tie_lines.h`). Each end sends by its own ids, and the receiver translates: media labels in place, and the streams in control messages. A numbering for the tie line itself would have meant copying each big picture that fans
out to one. The ends learn each other's ids from [manifests](tie-manifests.md). Strain and testimony stop at the border.
Each end judges the line by its own hellos.

**Capacity.** No flow passes through a third region, or leaves one and returns. So each direction of a tie line has one user, the region that it leads to, whose admission books it like any link. No lease is needed.
Inside the source's region, each way toward a border starts with a fixed load, `Region::lent`: the lesser of the exports that may cross it and the tie lines' capacity. That counts a flow twice if it is also played at home.

**The timetable** is set before the imports are added, so a region's own media keeps its slots whatever it is tied to. Imported media joins the next slot.

**Time.** PTP runs over tie lines as over any link, so there is one root and one tenure, and bounds from two regions add up as they always did. Adverts give a root or leader by a plant-wide number.
The first plan translated ids at the border. But two roots of one age are told apart by that id, and each region would have preferred its own for ever.
Requiring host clocks everywhere would have been simpler still, but a region whose daemon fails would then drift off with nothing to follow. [Two clocks across a tie line](bugs/two-clocks-and-regions.md) need host clocks for now.

**One plant to operate** (`web/regions`). A replica passes a request to its destination's region over HTTP, so regions share no control protocol and no edition. It finds that region from the file's name patterns, and expands one only when a
name begins as it does. Lists are joined from each region's own. A region that does not answer has its rows made from the file, as `stale`.

**The lab** runs one simulation, judge and set of clients for each region, each on that region's view, so no rule of the judge had to change but two: it does not look for remote processes in a region's list of nodes, nor count the way to them as a replica's.
`Federation` steps the simulations together. Each region's drill is a thread, and `Company` lets one run at a time, which left the drill's own code nearly as it was.

## Ids and undo

Each region has its own log, so two can accept one id, and each has its own "last take" and saved salvos. The rule is that a request either names its region, or is answered for all of them, or is refused.

| Option | Verdict |
|---|---|
| Ask the others before accepting an id | One region would delay another's takes, and one that is cut off could not switch |
| Look an id up everywhere, then cancel it if only one has it | A cancel would wait up to 1 s for each silent replica, while its cue cut |
| **Send a look-up or cancel to every region, and join the answers** | Chosen. All are asked at once, and only the answer waits: 0.3 to 0.8 s on real processes, for the regions that lack the id to be sure of it, and 10.5 s for a cancel while three replicas were frozen. It costs a request to each region, and a cancel stops an unrelated salvo that has the same id, which its answer lists |
| Find a user's last take by asking every region | It cannot be known during a cut, and a resend could choose another |
| Ask the others before rejecting a fire | If two regions each have a saved salvo of that name, a resend would still fire both |
| **An undo, a fire or a deletion names its region** | Chosen. A resend then meets the same log through any replica |

[A salvo across regions](salvos-across-regions.md) has a home, which answers for its id. An undo that names its salvo is sent to wherever a look-up finds that.
The console and `--dir DIR/REGION` name their region in every request, so they never wait for another. That folder no longer passes a take on: if it did, an undo or look-up there would miss it.

## Credentials

An encrypted link's keys already came from its ends' names. A sealed link's came from ids, which differ between a tie line's ends and repeat in every region, so in a plant with regions they come from names too.

| How the far region learns who asks | Verdict |
|---|---|
| Pass the client's own token on | The record would have the replica's address, and a list would fail wherever a user is not yet enrolled |
| The admin token, and a header that names the client | Any admin could pass for a person in the record, which `(own token)` rules out |
| **A token derived from the link key, which only hosts have, and a header with the rank, the address and the hash of a person's token** | Chosen. The far region finds that hash in its own log, so its limits and revocations stand whatever the first knows |

Users are kept in each region's log, so that one that is cut off can still judge them. An enrolment or revocation therefore goes to all, even from a client that names one region: a revocation that said "done" for one would leave the token good in the rest.
A tie line does not dial, because replicas must reach each other by HTTP anyway.

## Figures

With no region, 16 simulated drills (clocks, editions, failover, hand-over and kernels, 20 s each) gave the same report as before, to the last figure but the simulator's own cost.

One process started alone (`bench/regions.py`, Clang at -O1, on a busy machine, two runs). It is CPU milliseconds until it answers, and then resident MiB. A router's peak is in brackets.

| Plant | Replica | Border router | Node |
|---|---|---|---|
| one Larkspur | 63 to 67; 29 | 49 to 54; 17 (17) | 50 to 70; 28 |
| ten, under one registry | 462; 118 | 370 to 410; 31 (77) | 396 to 423; 43 |
| ten regions, all tied, a tenth imported | 157 to 165; 37 | 153 to 160; 21 (23) | 149 to 174; 31 |
| the same, all imported | 217 to 218; 60 | 259 to 274; 40 (40) | 239 to 244; 42 |
| a hundred, each tied to four, a tenth imported | 151 to 161; 34 | 151 to 155; 19 (28) | 141 to 176; 30 |
| the same, all imported | 183 to 208; 44 | 193 to 232; 27 (35) | 210 to 215; 35 |

With a tenth imported, memory is within 1.3 times one Larkspur's. **Start CPU is not within twice: it is two to three times,** or 0.1 s more. The profile is flat: sorting every entry of the file, and reading each neighbour whole.

`hundred-larkspurs` plays two neighbours of a hundred. The other 98 are only in the file, so three of each one's four neighbours are silent. Against the same drill with one region, each had 4,540 to 4,560 control messages a second for 4,510,
223 to 228 kB of reports for 223, and 30,800 to 31,000 sends on trunks for 30,100. Both were all live 1.2 s after the launch. Those figures are of its first form, which had breakaways, and **failed**: those across the tie line were muted, as is known.

`bench/regions_across.py` was rehearsed on 8 CPUs of a busy machine, built at -O1. Two thin regions of a twentieth of a Larkspur passed, and so did one of a quarter. A region that was killed was live again after 2.3 s and, in another run, 9.5 s.
One whole thin Larkspur, three small regions, and two small ones with full media (13% of frames clean) all failed, with their routers swamped. Routers between hosts have no real-time priority, so the shared CPUs are the likely cause. It was not traced.

Three hubs, 60 to 90 ms apart there and back, simulated on ten seeds of each drill. No take failed, and no frame was lost without a cause.

| Drill | Takes | Median, by region and seed | Slowest |
|---|---|---|---|
| `three-hubs-apart`: a hub's own sources, while two hubs are cut off in turn | 2,458 single, 720 salvos | 14 to 22 ms | 29 ms |
| `three-hubs`: any hub's, while a tie line, a border router and a leader are lost | 1,665 single, 472 salvos | 15 to 39 ms, or 83 to 113 if cold | 121 ms |

Neither has breakaways. The first did at the start, and that run is now the test of the mute on rejoining. A cold take costs the tie line's round trip, since no head start crosses it.
