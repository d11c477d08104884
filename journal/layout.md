# Ten folders, and six files to a compiler

## The layout

`src/` was 33 flat folders in 16 layers, and nothing at its top showed the three roles. It was moved by a script, in one commit that changed only paths, before any other work began.
The includes showed four edges that pointed the wrong way:

| Edge | Cut |
|---|---|
| the runtime's interface included the whole plant, for some ids and one address type | Those moved to `base/io`, and `Plant` is only declared there. |
| the registry included the node's agent, for its heartbeat | The heartbeat and its contacts moved to `control`. |
| the clock, the mesh and the log included `faults`, for the macro that plants bugs | It moved to `base/io`. |
| a node's two halves met in a header that needs a `Route` | It moved to `control`. |

The script also rewrote the paths in the old experiments' patches, which apply to older commits. They were put back.

## Build time

A build of the two programs and one benchmark took 42 CPU-minutes. We guessed that the time went on reading headers, and tried precompiling them. CPU seconds for one file, on a busy machine:

| | `planner.cpp` | `handlers.cpp` | `why.cpp` |
|---|---|---|---|
| GCC, `-O2` | 8.3 | 12.2 | 17.7 |
| that, with precompiled headers | 6.7 | 9.9 | 18.6 |
| GCC, `-O1`, precompiled | 5.7 | 9.5 | 13.4 |
| Clang, `-O1`, precompiled | 4.9 | 9.1 | 13.7 |

The guess was wrong: the time goes on instantiating and optimising the same templates in every file. Compiling six sources as one unit shares that. Everything, with all the tests and benchmarks, then took 36 CPU-minutes.
Whole folders would share more, but a change to one file would then cost a minute. Files with a planted bug are compiled alone, so that the sabotaged build can still replace them.
