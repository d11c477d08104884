# Answers under overload, and recovery from it

A trial of a known limit of capacity. It found no bug.

One venue sent 1,500 sources to one room, on real processes. With both planes that takes about two CPUs. Other work ran on the machine.

| CPUs | Squeezed to | Meanwhile | Afterwards |
|---|---|---|---|
| 4 | 1 for 10 s | most frames were lost, and a third of the run's takes failed | no frame lost after 1 s; all `both` 18 s later |
| 4 | 1 for 6 s, then 2 for 6 s | the same on 1; on 2, none after the first second | all `both` 15 s later |
| 3 | 1 for 3 s | the same | no frame lost after 1 s; routes stayed `single`, as some were before, with the plant at 64% of its CPUs |

The judge found no false status or answer, and no misaligned frame. The last run is [the documented settling](../../docs/overload.md#overload) of a host that is a little too small.
In simulation, at each of nine sizes of host around that mark, a plant that had been overloaded was on both planes 27 s later exactly if one that had not was.

100 simulated mixes of stalls and squeezes, down to a small part of the CPU that a process needs, all ended `both`, with no false status. In 14 the judge accused refusals for "no path", "no contact" or "no quorum"
while a process was starved. It is not told of weather, so it cannot know that a link or replica had fallen silent. The seeded search draws no weather so hard.
