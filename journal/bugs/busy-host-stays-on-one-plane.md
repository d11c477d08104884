# A host at about 63% of its CPUs stayed on one plane for good

Found by the independent check, on one CPU (seeds 10804, 10904 and 21013).

**How it showed.** With its load over, the plant went between `full` and `overloaded` about every 2 s for as long as the check waited.

**Cause.** Two latches, found by reading. An overload that comes straight back lowers the mark for `full`. The lowered mark also lowered that for
`overloaded`, so ordinary swells raised overloads with nothing having come back, and each lowered the mark again. And `full` ended only with a lower
share, though a plant that was never overloaded may run at any share while nothing is late.

**Fix.** While a process is `full`, overload is judged by the usual mark. `full` also ends when no turn has been late for 20 s.

**What is left.** A host whose one plane keeps it over 63%, with late turns, has no room for the other, and rightly stays `full`.

**Tests.** `mesh.Gauge.ALoweredMarkDoesNotKeepItselfLow` and `CpusThatHaveLongMadeNothingLateAreNoLongerFull`. The three seeds were not run again, as
real processes never repeat.
