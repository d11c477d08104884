# Changing a plant of ten Larkspurs

## The problem

Adding one destination to 90,000 took 9 to 12 s, held takes up for a second or more, and moved the lead. Profiles showed the whole plant being worked through again and again:

- The command rehearses, and then asks. Each time the replica read the file three times, made the catalog three times, and tried every route in up to five sets of books.
- The entry held the whole catalog, 4 MB. Each replica parsed it three times, and then built and copied the plant, all inside the log's `apply`. That is what lost the lead.
- The web thread then made every name's JSON before it read another request.
- Trimming the heap after a change left the building thread in real time. So from the second change on, every process built its edition ahead of requests.

## Options

| For | Option | Verdict |
|---|---|---|
| the entry | the whole catalog, parsed beforehand on another thread | It still fills the log, and a restart parses each. |
| | **only the rows that change, on a catalog whose pages are shared** | Chosen. A whole catalog is the change that lists every row, so stored entries need no second reader. |
| the catalog's digest | worked out from the changed catalog | Shapes are numbered in order of use, and drawn first routes shift with any edit, so one removed source would alter every row. |
| | **stated by the entry, and kept in snapshots** | Chosen. It is the same number as before, so stored editions still match. |
| building | serve on the old plant until the new one is built | Every part of a replica assumes that the log's ids are its plant's. |
| | **tell the other replicas first, and propose once they have built it** | Chosen. A notice that is lost costs only time. |
| the file | read only the entries that differ | A range deals its names to nodes, and an audience draws over whole ranges, so one more name moves rows anywhere. Routers keep too little to patch. Not built. |
| | **read it whole, once a process, off the machine's thread** | Chosen. Flows that are alike share a row, names lie in one flat table, and copies of a plant share both. |
| judging | keep the books of each supposed case up to date | Five more sets for every take to pay for. |
| | **try only the routes whose path or timing may differ, if the live books show room for all their flows on any link** | Chosen. Otherwise all are tried, as before. |

So the entry, the state and the judgement follow the change. Reading the file and the digest still follow the plant, and so do a few plain walks as a replica takes the edition up.

## Checks

`DrawnEdits` makes 600 small edits to drawn plants with narrow links and tight offsets. The edition, the catalog, the verdict and the warnings of reach must equal those worked out from scratch.
With the comparison of paths taken out of the scope, the verdicts differ.

## What each step gained

`bench/apply.py`, with all 21 processes on four CPUs of a busy host, one run each. The first two rows are at 5 frames a second and the others at 1, so compare only within a pair.

| | Adding a destination, s | The slowest reply to a take, ms: first change; later ones | Elections |
|---|---|---|---|
| before | no answer after 20.7 | 1,983 | 2 |
| the small entry, the notice, shared tables and lazy names | 3.0 | 67; 517 to 1,555 | 2 in 11 changes |
| judging only what is affected | 2.3 | 168; 735 to 1,005 | none in 8 |
| ordinary priority for building, and fewer walks | 1.6 | 46; 43 to 329 | none in 11 |

The later changes' long waits were first put down to the replica's own thread. Its profile showed 35 ms a change, which could not explain them. The clue was that only the first change was quick.

## `check`

On `ten-larkspurs.toml` it took 3.2 s of CPU, most of it following 1.4 million pairs of paths to see whether they share a router. If no router or link carries both planes, none can: 1.0 s.
Trying the first routes in the order of their flows, so that each tree is fetched once: 0.6 s.

## A router's start

On `ten-larkspurs.toml` it takes 0.22 to 0.31 s and 70 to 75 MiB at most, where 0.6.0 took 0.51 to 0.69 s and 105 MiB (four runs each, on a busy host).
Shared tables at first defeated the copy that packs a process's plant, and left it with 20 MiB of its own in place of 17.

## On 32 cores

Three runs of `bench/apply.py` at 5af76e1a. No take was refused, and the lead never moved. With no change, the slowest reply was 7, 7 and 96 ms.

| Withheld, s | Adding a destination, s | Any of the 11 changes, s | The slowest reply to a take, ms | `check` of `ten-larkspurs.toml`, s |
|---|---|---|---|---|
| 1.1 | 0.42 | 0.39 to 0.59 | 20 to 37 | 0.63 |
| 0.4 | 0.43 | 0.37 to 0.57 | 17 to 51 | 0.60 |
| 358 | 0.67 | 0.56 to 0.86 | 58 to 107 | 0.96 |
