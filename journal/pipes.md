# Links within a host, and the cost of waking

## The problem

Larkspur took 11 cores on one machine, and `many-nodes` overloaded 32. Socket calls and the kernel's two copies were about two fifths of Larkspur's time,
though every one of its links ends on the same host. A prototype that copied live media into shared memory and out again had saved 17%.

The floor is one copy a hop, and no system call but the sleep. The design has two copies: a router packs runs into a batch, and copies the batch into the pipe.

## The design

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How is it read? | In place. A chunk goes back when its last hold does, so a backlog and an injected delay cost no copy. Once half of the chunks are held, the reader copies. | A plain ring: one kept batch would block it, and all of it would pass through the cache. |
| What goes by it? | Both lanes, and clock messages, which took three system calls each. Big pictures keep their sockets and threads. | Live media alone: every wake-up would still have to read the sockets. |
| Where does it live? | In sealed memory with no name, passed over an abstract local socket. Nothing outlives its processes, a network namespace bounds it, and each end checks the other's user. | Files in `/dev/shm`: they leak when a process is killed, and cross namespaces. |
| Who wakes the reader? | One cache line for each process says which pipes have news, and until when it sleeps. A writer rings only if its batch can be due sooner. | An empty datagram, which costs a send and a receive. |
| A hand-over | The node closes its pipes first, and the successor offers its own afterwards. | Handing pipes over: the holds of two processes would have to be merged. |

Injected faults and seals act as a batch is admitted, which is the same code for pipes and sockets.

## Results

These are all the runs at full size, in turn with 0.6.0 on a 32-core EPYC virtual machine. They are short: 8 s of `match-day`, 6 s of `many-nodes` and 10 s of `squeezed`.
They include the other changes of 0.7.0 up to then.

| Drill | Build | Cores | Withheld, s | Clean, % | Big salvos failed | Median single, ms | Proportional MiB |
|---|---|---|---|---|---|---|---|
| `match-day` | 0.6.0 | 10.9; 12.0; 10.7 | 1.1; 0.5; 0.4 | 99.986; 100; 100 | 0 of 12 | 22; 21; 22 | 1,420 |
| | with pipes | 7.3; 7.2; 6.6 | 0.2; 0.1; 0.1 | 100; 100; 100 | 0 of 12 | 25; 24; 24 | 2,200 |
| | `--no-shared-memory` | 12.0; 10.8; 11.0 | 0.2; 0.1; 0.1 | 99.999; 99.998; 100 | 0 of 12 | 27; 27; 27 | 2,070 |
| `many-nodes` | 0.6.0 | 30.2; 29.9; 27.4 | 2.8; 1.7; 0.2 | 86.4; 54.2; 99.64 | 7 of 9 | none; none; 32 | 2,890 |
| | with pipes | 26.7; 25.7; 23.7 | 6.7; 0.5; 0.4 | 99.87; 99.998; 99.998 | 0 of 9 | 45; 37; 48 | 3,780 |
| `squeezed`, 12 CPUs | with pipes | 7.6; 7.4; 8.1 | 0.0; 0.1; 0.0 | 99.96; 99.95; 97.2 | 2 of 15 | 24; 24; 32 | 2,760 |

The last run on 12 CPUs was being profiled. `many-nodes` also failed 55 singles of 917, against 443 of 918.

Routers then still made memory ready for media that now stays in pipes. Without that, a sixth of Larkspur fell from 438 MiB to 355.

Larkspur takes 0.66 of 0.6.0's cores, and 1.01 over sockets. **`many-nodes` takes 0.86, where the aim was 0.6, and 99.99% on 12 CPUs is missed.**
Single takes were 3 ms slower than in 0.6.0, and slower still without pipes, so pipes are not the cause. It was [the stalls of starting](figures-0.7.md#why-calm-takes-were-slower).

## The cost of waking

A small node spends 75 to 110 us at each wake-up. The profile is flat: the first instruction of any function is slow, since a dozen processes share each CPU and its TLB.
These were tried on an eighth of `many-nodes`, on four CPUs of a busy host. Runs there differ by a fifth, so the pages were compared between like processes in one run.

| Change | Gain by itself | Kept |
|---|---|---|
| sleeping by `epoll`, not `ppoll` | Going through eight descriptors was about 7% of the samples. It was not timed. A process without pipes watches only two. | yes |
| the first 4 MiB of code on huge pages, shared by all processes | 3% to 10% of a small node or router, and as a rule 6%. 0 to 4% at Larkspur's loads. It does not depend on pipes. | yes |
| the heap on a huge page | 2% to 5% more, for 1.4 MiB a process | no |
| no `sched_yield` before a sleep | None shown: 1.5 to 1.6 cores against 1.4 to 1.9 on a part of Larkspur, with as many switches. | no |
| copying by `rep movsb`, or past the cache | none | no |

The first build gained nothing: `std::ranges::copy` from constant bytes was a loop of single bytes in GCC 12, and took 27% of the time.

## What is left

- An eighth of `many-nodes` takes 1.4 to 1.8 cores, so the whole should take about 12, or 15 on that slower host, and it takes 25. Our guess is that it passes 58% of the host as it starts, lets go of its CPUs, and then costs too much ever to pin again. Pinning it [saves cores, but fails more takes](figures-0.7.md#pinning-many-nodes).
- Over sockets, about a fifth of a small node's system calls find nothing to read. They were not cut.
- Copies are about a sixth of Larkspur's time. Packing runs straight into the pipe would save part of that.
- One process for many nodes was not built. It would share their code's TLB entries and their wake-ups. An emulation put its gain at a fifth, at most.
