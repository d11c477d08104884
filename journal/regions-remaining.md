# Regions: what is left

[Regions](regions.md) has the design and its terms. Built: each region's view, tie lines, one time, and one API and command line. [Salvos across regions](salvos-across-regions.md) have their own entry.

Start with `plant/region.h`, `plant/read_ties.cpp`, `mesh/tie_lines.cpp` and `web/regions/whole_plant.cpp`. The cheap rigs are `Running` in `tests/regions` (three regions, 0.5 s a test),
`fabric-lab drill three-hubs --simulate` (2 s) and `bench/regions.py`.

## An independent check

A model that wrote none of it ran `tests/regions/compass.toml` as 19 real processes on a busy machine. Nine clients sent takes, resends, cancels and look-ups to replicas of any region, at random.
Meanwhile border routers, leaders and whole regions were killed or frozen, and one region's tie lines were cut. The record was compared with the rings, and with the lists from each region.

Two runs, of 570 and 578 takes, each showed 335 cuts and about 425 lists. No accepted take was lost or cut twice, every cut was on its recorded frame with both levels, and no list left out a destination or said `live` untruly.
Outputs of one source had the same picture in every region. The standing routes lost no frame to a border router's or a leader's loss, and those within a region none to another region's.

It did not check alignment (P3) or the 1 s of P5, and the cut dropped datagrams only, so replicas could still pass requests on.
Routes and a saved salvo outlasted a backup and restore, and restarts with a source added, the regions reordered or a link offset changed. Another region's backup was refused.

The faults were all in what is asked of one region about another:

| What was seen | Cause | Now |
|---|---|---|
| A user could not undo a take, or lift a lock, through another region | The address was passed on as part of the name, so `ada` became `ada at 127.0.0.1` | fixed |
| A region started with nothing stored and no warning: after a rename, on the folder of an undivided plant, or with `--region` on the plant's folder | Its log is found by its folder | refused |
| An imported source's audio delay read 0 when it was 20 ms, and a change was accepted and did nothing | It was kept in the importing region's log | refused |
| `recover` on the plant's folder said that there was nothing to recover, while a region had no quorum | It ranked all regions' replicas together | refused |
| `why` blamed a healthy node for a cut tie line, a restore warned that it was not heard, and the console had a standing alarm for it | Another region's processes never report here | fixed |
| A lock of `west-mon4` in the east was told "did you mean `east-mon4`?" | Only takes looked for a name's region | refused, with the region |
| Two regions accepted one id. A cancel stopped one, answered 200, and the other cut | The first region that has an id answers for it | every region is asked |
| A fire that was resent to another region was `rejected`, there and in look-ups, though it had fired | A rejection is on record too, and hides the other region's acceptance | refused unless it names its region |
| An undo passed over the user's last take, which was another region's, and reversed an earlier one | "Last" is by one region's history | the same |

[Why the last three were mended so](regions.md#ids-and-undo).

## Work to do

The three lists share few files. Each is in order of importance.

### A. Salvos across regions, and one plant to operate

`fabric-lab drill three-hubs-across-mishaps --simulate --seed N` judges salvos across regions under faults, in about 8 s. `Across.*` in `tests/regions` has a test for each rule.

1. **Panels show one region.** `Matrix` reads a `StatusSnapshot`, and its numbers come from the region's catalog. Other regions' names need numbers in the log, as `number_names` gives a region's own, and rows from the joined events (`web/regions/events.h`).
   A press would then be sent by name, through `WholePlant::take`. Neither protocol can say `stale`, so such a destination must show no source.
2. **NMOS shows one region.** Joining pages as they are asked for would lose changes: a page's `until` is its own region's last stamp, so a cursor from one would pass another's. Mirroring the others into each `Index` would keep paging and subscriptions,
   but stamps must follow from the log, and each replica would hold the whole plant. A registry for the whole plant, as a process of its own, would do both. Until then a controller is given each region's.
3. A salvo that requires all and takes a cold far source misses the target by up to a frame. [What stands in the way](salvos-across-regions.md#what-stands-in-the-way).
4. A region that loses its leader between its vote and its part cuts late. A held take on the nodes, whose frame any replica could pass on, would end that.
5. The console's other views, its presets and its cues are one region's. Its regions view has no breakaways, and polls the whole list.
6. A salvo across regions cannot be saved as `current`, and is fired without a saved salvo's leave to pass a lock. Bookings and `fabric export` are one region's.
7. `across` has no undo, lock or breakaway, and the seeded search does not draw it.

### B. Real machines, and changing a plant

[Credentials](regions.md#credentials), [changes on air](tie-manifests.md#changes-on-air) and `port_offset` are built.

1. Dividing a plant leaves its as-run log and history in the old folder, and drops a saved salvo that spans regions. Each restore lists every other region's destination as unknown, with a useless guess.
2. A region that was cut off, or is new, does not catch up on users by itself. A venue that dials into a region has not been tried.
3. Two tie lines between the same two routers are refused, and so a line cannot be altered on air. A second link's ports are known only in its own region.
4. `"auto"` link offsets, and longer ones set on air, need the importer's backlog to reach the exporter. The manifest could carry it.
5. `up` does not start a region that `apply` has added, and gives a region no CPU placement. `fabric restart` needs `DIR/REGION`.

### C. What crosses a tie line, and size

[Links and flows that are out](tie-manifests.md#news) now cross, and the search draws regions from seed 9,000,000,000,000.

1. The manifest should also say which exports are joined, so that drains can be judged (`serves_other_regions`) and `Region::lent` can follow use. Far links' measured lengths do not cross either.
2. Translate testimony, delete the void gate in `Clock::gate_in` and `are_confirmable`, and end [the mute on rejoining](bugs/two-clocks-and-regions.md).
3. The search's regions have no breakaways, clock faults or disk faults.
4. Transit through a third region, which needs a share of that one's links and tie lines. Without it, any-to-any needs a full mesh, and imports are static.
5. Start CPU is 2 to 3 times one Larkspur's, against a target of 2. Let `up` write each region a digest of its neighbours, or skip far entries in `Division`.
   In `hundred-larkspurs` nothing stands in for the 98 regions that do not play. Their border routers alone would load the clocks as a hundred do.
   A root's beat must arrive within 400 ms plus six times the longest link, so long chains of regions need host clocks, or the tie delays added to `grown_ms`.
6. A cold take of an imported source gets no head start beyond the border, which costs 95 to 120 ms at three hubs. `standby` of an imported source is dropped.
7. Not traced: some such takes are 4.5 to 5.5 frames over the judge's floor (`three-hubs`, `regions-on-hosts`). They cost a whole tie round trip where the judge counts the flow as near.
