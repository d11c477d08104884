# Hand-overs on a busy host cost every node frames

Seen in drills by the model that wrote the hand-over, and traced by another.

**How it showed.** Nine nodes of a quarter of Larkspur handed over in turn, on 8 CPUs. Frames were late on all nine, and processes stalled for up to 107 ms.

**Trace.** A thread of top priority on each CPU saw no longer stalls than without hand-overs, so it was not the kernel. The first five hand-overs of
each run cost nothing. A profile then showed every successor on one and the same CPU, long after it had taken over.

**Cause.** The lab moves itself to the plant's two spare CPUs, and started successors from there. Each took those for the whole host, found it crowded,
and gave up its own CPU. One of the two is kept for disks, so they all shared the other, in turns of 100 ms. `fabric restart` starts a successor on the CPUs
that the node began with, so by the code it never had this fault.

**Fix.** The lab starts a successor, or a process that it has killed, on the CPUs that `up` had. So the earlier figure for a stop and a start was too bad too.

| Runs of 21 s and 2,362,500 frames, beside other work | Frames not clean |
|---|---|
| no hand-over | 0; 0; 0; 0 |
| nine hand-overs | 3,574; 772; 2,002; 11,705 |
| the same, fixed | 0; 0; 1 |

The one frame was not traced.

**Wrong guesses.** Taking and freeing memory, and the successor's real-time priority while it loads. Both are in the profile, for up to 21 ms, and cost nothing.

**Test.** `drill.PlantProcesses.ThoseThatTheLabStartsHaveEveryCpuThatUpHad`.
