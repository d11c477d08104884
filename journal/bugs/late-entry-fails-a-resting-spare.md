# A take of a resting spare fails if its entry is late

Found on real processes by a model that tested third-party devices.

**How it shows.** A spare that nothing plays has an input buffer of 2 s, and the replicas' disks take about 2 s to store a take of it. The take ends `failed`, as if its source were absent, though the stream never stopped.

**Cause.** The first frame allows for the spare to wake and fill its buffer. But the node wakes it only once the entry comes, and the rescheduler then gives an absent source just 1 s.

**Fix.** A take of a spare is not given up until it has waited as long as that spare needs to wake.

**Cost.** If the spare's stream really is absent, and its buffer is over about 0.4 s, the take fails that much later.

**Test.** `registry.SpareAtRest.SoDoesOneThatIsStoredLate`.
