# The real runtime

Larkspur moves about 8 GB/s through 111 processes, and the goal is 12 cores. A bare forwarding loop already took 12 to 15,
so the runtime's job is to add as few wake-ups, system calls and copies as it can.

## What things cost

Thread CPU time on a shared 32-core virtual machine, over loopback; the least and most of five runs.

| | Cost |
|---|---|
| one timed sleep and wake-up, `ppoll` on two descriptors | 27 to 33 us |
| the same with `epoll_pwait2` | 24 to 33 us |
| `recvmsg` or `recvmmsg` on an empty socket | 0.35 to 0.40 us |
| send and receive one batch of 100 B, 9 KB, 21 KB, 59 KB | 4.6 to 4.8, 5.2 to 6.1, 5.4 to 5.7, 7.5 to 8.3 us |
| the same from a connected socket | 4.1 to 4.6, 4.5 to 4.7, 4.7 to 4.9, 6.6 to 6.8 us |
| a PTP message with its transmit stamp read back | 6.2 to 6.5 us |

The surprise was the first row. A wake-up on an otherwise idle core of this machine costs as much as moving five batches, or
eighty looks at an empty socket. At a 1 ms tick that would be 3 cores for the plant before any work is done.

## Choices

**Sleep on as little as possible.** The machine's thread waits only on the urgent socket and an eventfd. Live media, PTP and
edge packets are collected at the next wake-up, whatever its cause; their kernel stamps keep the timing. The two ways of
waiting measured the same, so the simpler `ppoll` stayed.

**One socket a lane, not one a link.** A connected socket for each link would save 0.4 to 1.5 us a send. But each socket must
then be read until empty, at 0.35 us or more for every link and lane at every wake-up, so the gain is small at best; it was
not built. The price is that parallel links between two processes need a second set of sockets.

**Receive into the backfill store.** Each batch lands right after the last in a 512 KiB chunk, and a router keeps the chunk
instead of copying packets out. `recvmmsg` would save calls, but needs 64 KiB set aside for every batch before its size is
known, which would leave the store mostly holes. A chunk that nobody holds is rewound at once, so a destination node
on an undelayed link keeps receiving into the same few cached pages.

**Transmit stamps are matched by content.** `SOF_TIMESTAMPING_OPT_ID` numbers them, but the sender cannot tell whether a failed
send used up a number, and one slip would give every later message its neighbour's time with a narrow bound on it. The message
that comes back on the error queue cannot slip. They are read straight after the poll, so a Follow_Up leaves in the same wake-up.
Over a 5 ms link with 0.5 ms of jitter, two clocks drifting 30 ppm apart agreed within 0.3 us in sampled readings, with bounds
that summed to about 2 us.

**Control hops hide inside the injected delay.** A message crosses two Asio threads on its way. It carries the true time of its
sending, and on one host its delay counts from then. The receiving thread rings the machine only if the machine would sleep
past the least delay yet seen from that sender, so most messages cost the machine no wake-up but the one that delivers them.

**True time is the monotonic clock plus an anchor.** Reading two fine clocks one after the other gives each process a slightly
different offset, and a preemption between the readings gives a very different one. The two coarse clocks change together
at a kernel tick, so their difference is exact, and every process gets the same nanosecond. The same reading converts the kernel's
packet stamps, which follow the date. Setting the date under a running plant has not been tried.

**`up` cleans up through a second process.** Children die with `up` by `PR_SET_PDEATHSIG`, with SIGKILL because a paused
process would sit on anything gentler. That leaves their rings in `/dev/shm`. A small forked process waits for a pipe to close and
removes them, whether `up` stopped or was killed, and holds the folder's lock until it has.

## Sealing link datagrams

A tag stops forgery. Stopping replay across restarts took three designs, the first two rejected on paper:

| Design | Why not |
|---|---|
| a counter with a window | A restarted receiver has forgotten it, and accepts any recording. |
| the sender's time as the counter | Clock messages are among the things protected, so they cannot rely on agreed time. |
| a random-start counter, and an echo of the other end's | Chosen: no handshake, no timer, nothing stored. |

The catch is which counter to echo. Echoing only accepted datagrams deadlocks two fresh ends; echoing any authentic one lets a
replay break a working link. An end therefore echoes unaccepted datagrams only until it has first accepted one. Both ends
cannot be stuck on each other's previous life, since each would have had to outlive the other.

Sealing and opening one datagram takes 0.5 to 0.6 us at 80 bytes and 2.2 us at 1,400, beside 4.6 us to send and receive it. At that
rate, sealing Larkspur's media too would cost about 12 cores more, so media is checked by address only.

The demo plant on two cores of a busy shared machine, three alternate runs of 5 s each way:

| | Cores | Of that, replicas' control threads | Summed resident memory |
|---|---|---|---|
| without credentials | 0.38, 0.43, 0.44 | 0.03, 0.04, 0.04 | 214 MiB |
| with | 0.53, 0.45, 0.46 | 0.08, 0.06, 0.06 | 251 MiB |

The later pairs differ by 5%, nearly all of it TLS on the replicas. The first differs by 40%, spread over every process, while other work
on the machine was starting. Larkspur's figures are in [security.md](../docs/security.md#what-it-costs).
