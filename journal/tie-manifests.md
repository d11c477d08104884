# Manifests on tie lines

## The problem

Three gaps had one cause: a region knew its neighbour only from the plant file.

- It worked out the neighbour's ids from the file's order. After a change on air, ids follow a region's history and not the file, so `fabric apply` was refused.
- A take of a dead source there was accepted, and then failed.
- A flow stayed on a tie line whose far end had lost it, though a second line had it.

## Ids

| Option | Verdict |
|---|---|
| One digest of all that may cross, and accept the neighbour's previous one too | A region that was cut off for two changes is shut out, and the ids still cannot be worked out |
| Send the edition's renumbering with each message | It grows with each change, and is no use while the two files differ |
| One edition for the whole plant | A change would wait for a region that is cut off |
| **Each end lists its id for each flow, under a key made from the flow's name, format and packing** | Chosen. It deletes the rule that the files must agree, and the same list carries news |

A manifest (`mesh/manifest.h`) costs up to 14 bytes a flow, once for each start, and then only what changes. A line is down until both ends hold each other's whole, which adds about half a round trip to its coming up.

**Ids may differ after a restart,** so each message names its sender's life and echoes the receiver's. Without the echo, an end that had restarted on a reordered file would serve joins while the other still had its old ids, and the wrong camera would play.
`AnEndThatHasStartedAgainServesNothingUntilTheOtherKnows` holds that.

## News

| Option | Verdict |
|---|---|
| Say of each source whether the far end can reach it | It needs a new kind of cut in `Paths`, and in each copy that admission, prospects and `why` keep |
| Replicas ask each other by HTTP | It would refuse takes, but move no flow |
| **Say which of the region's links are out, and flood that with the border router's own state** | Chosen. Paths, bookings of capacity, refusals and `why` then work as for any link |

That needed all of a neighbour's routers in the view, and not only those on the shortest ways. Otherwise a flow that had gone round a fault would seem to have no path, and be dropped.

Every doubt leaves a link up, which is how it was before: one that the neighbour does not list, any past the first 128, and one on which the routers that are in touch do not all agree. A dead border router's last word would otherwise stand for ever.

An absent flow goes from its node to the replicas, to the border routers in their grants, over the line, and to the other region's replicas in a report. Heartbeats are a second apart, so each step prompts the next.

## Changes on air

Remote rows are numbered like any others. Other regions still find a replica or a border router by its place in the file, so a change that would move one is refused (`plant/region_change.cpp`). Telling ports over the line cannot work, since the line needs them first.
Every region takes a new edition at each `apply`. One of only its own view would spare little, because every view lists all the regions.

The test signal numbers a source by its place in the file, so a judge would be misled by a source that is put before others on air. The search only adds tie lines.

## Dividing a plant

A backup of the whole restores into each region, which leaves out what is not its own, so it needed no code. Copying the old log to every region would have kept the history too, but its voters have other names.
