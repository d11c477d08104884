# Regions on separate machines

## The question

With one registry, ten thin Larkspurs never came up whole on real machines. As ten regions, are they all live 30 s after a cold start, and do a take's time, a destination's cores and a replica's busiest thread stay what they are for one?
One machine cannot say: a single thin Larkspur needs more than eight of its CPUs. One region runs first, then three, and ten only if three hold.
