# Standby sources

**Problem.** A cold Larkspur take spends 16 of its 26 ms going from the core to the farthest venue and back.

**Who decides?** Routers could read the list from the plant file, but a router knows nothing of the load two links upstream. Reserving standby flows like routes would let them refuse
a real take. So the replicas work out each router's list, reserve nothing, and withdraw the list while a link would be over 70% full with it. The other 30% is for a take
that arrives before the flows have stopped. A single salvo that fills more than that can overload the link for a few milliseconds.

The planner counts on a standby flow only once its router has reported that list as flowing, so a restart or a withdrawal costs time and no miss. Naming all three core routers would
have tripled the wide-area load, so each flow goes only to those that some destination's path would use.

**Result.** Every Larkspur source to the core, on real processes on 32 Zen 3 cores, one run of 30 s with 1 s withheld: the media's forecast fell from 26 ms to 10. None of 15 salvos failed, with p50 50 ms
and the worst 57. Single takes had a p99 of 32 ms, and 1 of 1,448 failed. The entry then sets the frame: it was 11 ms later than its 10 ms forecast, and had a margin of 23. So the
45 ms that we wanted was not reached on that machine.
A quarter Larkspur on 8 cores, for 30 s, had no failure in 15 salvos of 125, with p50 31 ms and the worst 38, against 44 and 59 without standby.

It is off by default because it spends capacity on media that nobody watches.
