# A lock that stops very many salvos stalls the leader (open)

Found by a model that tested the core and had written none of it.

**How it showed.** One lock request stopped 48,000 scheduled salvos. The leader stalled for 0.6 s and lost the lead. In a second run on real processes the
lock was answered after 0.8 s, other takes waited up to 0.43 s, and the leader again lost the lead.

**Likely cause.** One log entry stops them all, on the thread that handles takes. It has not been profiled, and no fix was tried.

**Test.** None yet. To schedule so many salvos on real processes takes about 80 s.
