# A starved thread freezes a node

**How it showed.** In a flood of takes on a full host, single nodes lost 1 to 2.5 s of frames. Stacks showed `HugePages::keep`, an ordinary thread, starved inside `MADV_POPULATE_WRITE`.
That holds the lock of the memory map, and the media thread waited behind it in `brk` or `mmap`.

| Option | Verdict |
|---|---|
| Touch pages by faults | They are free of that lock only from Linux 6.4, and a starved keeper would leave media to take the faults. |
| A watchdog that lifts every thread in a stall | It acts only after frames are lost. |
| **Run the keeper at media's priority, and have it yield after each touch** | Kept. `HeapAhead` had the same shape, and keeps its maker's priority. |

The same inversion lay behind each mutex that a real-time thread shares with an ordinary one. Those are now `LendingMutex`, which lends the waiter's priority.

**Measured** at 6,000 changes a second on 12 CPUs of a host that was busy with other work, with the guard against floods taken out, since it refuses 88% of that load. Only the keeper's priority differed, in three runs of each in turn.

| Frames | Ordinary | Real time |
|---|---|---|
| skipped | 1; 7,000; 2,003 | 0; 0; 0 |
| marked | 1,050; 937; 0 | 3,215; 3,949; 131 |
| that the starved judge could not check | 10,000; 13,000; 300 | 29,000; 30,000; 12,000 |

So the freezes went, but more frames were marked in each pair, which is not explained. `LendingMutex` and `HeapAhead` were not measured by themselves.

**What is left.** Threads that build editions, answer queries and shake hands still take the map's lock or an allocator's for a moment, and neither lends priority. No run has shown a freeze from that.

**Test.** `runtime.LendingMutex`.
