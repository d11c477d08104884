# Larkspur on 12 cores

## Problem

The first working media path took 17.4 cores with static routes, no clocks and no registry. The goal is 12 with them.

Two kinds of measurement appear here. *Bare* is all 108 routers and nodes with their first routes, true time in place of
PTP and no judge, for 2 to 5 s on a shared 32-core Zen 5 virtual machine that was also compiling; runs differ by 10%.
*Quiet* is `match-day` on an idle 32-core Zen 3 virtual machine, three runs each.

## The wrong guess

We expected wake-ups and system calls to dominate, and planned longer, aligned ticks. The profile said otherwise: a node
spent 300 ns on a packet, nearly all of it on the first load from some table. A cache line takes **400 ns** to pass between two
of these virtual CPUs, a process lands on another CPU at about every wake-up, and the media streams through the caches in
between. So every tick starts cold, and the work is to touch fewer lines, ask for them early, and stop moving.

## What was tried

| Change | Bare, cores | Kept |
|---|---|---|
| start | 17.4, 15.0, 16.3 | |
| huge pages for the whole heap, before anything else | 15.1 against 15.0 | no gain yet: the misses hid it |
| one cache line a feed; one layout shared by a format; read all labels first and prefetch | 13.1 | yes |
| tables on huge pages; nodes that only receive tick every 5 ms | 11.2 against 11.6 | yes |
| 3 ms and 4 ms ticks | 10.9 and 9.7 against 10.2 | no: little gain, and the slowest path would miss 40 ms |
| all processes on 16 of the CPUs | 11.1 against 10.2 | no |
| queue references and pack every trunk in one buffer, not one each | 12.4, 12.3 against 12.9, 12.9 | yes |
| each process on a fixed CPU, in turn | 13.6, 12.8 against 15.3, 14.5 | |
| **neighbours on the same CPU** | 12.0, 11.4 against 15.3, 14.5 | yes |
| that, with a site's ticks aligned in the order that media flows | 12.1, 11.3 against 12.1, 12.4 | no: inside the noise |
| that, with a 1 ms tick | 12.8, 13.5 | no |

Placement, with the three fixes below, took the quiet figure from 20.2, 20.4 and 20.7 cores to 15.1, 14.7 and 16.1.

`fabric up` estimates each link's traffic from the first routes, and groups the ends of the busiest undelayed links until a
group would fill 55% of a CPU. An estimate can be wrong and routes change, so a process that wakes late lets
go of its CPU for a moment ([salvo-tail.md](salvo-tail.md), which also spreads the load more evenly). A light plant, or one that does not fit, is not pinned at all.

## Three things the compiler did

- It turned a short `memcpy` of known range into `rep movsq`: 20% of a router's forwarding. A hand-written SSE loop was
  better (1.2 cores in all), and the C library's vector code better again (0.9).
- It **dropped our prefetches**. A function that only prefetches has no effect, so GCC removed the calls that it did not inline.
  We found out by counting `prefetch` instructions in the binary.
- It passed an 11-byte stamp, and an `optional`, through the stack. Reading them back in other widths had to wait for every
  earlier store, which were the packet's cache misses: 0.8 and 0.5 cores.

## What is left

Of 12.7 cores sampled on the shared machine, 6.3 are the kernel: it zeroes, fills and drains 9.5 GB/s of socket buffers in
about 450,000 calls a second. Routers' own code is 2.7, receiving nodes' 2.4, sources' 0.85 and the registry's 0.4.
Only fewer bytes would move the kernel's share. Leaving the stamp out of most packets would save 9% of them, at the price of
frames that no longer carry their own proof. It was not built.
