# A restarted source node passed for the same clock

Found by a model that tested the media path and had written none of it.

**How it showed.** A source's sound had a `lag` of 1 s. Its node stepped by 5 ms and was restarted 0.2 s later. About ten frames played as `proven`
with their sound 5 ms from their picture.

**Cause.** Two essences were of one clock if their stamps had the same process and pass, and every process began at pass 0. The old process had sent
the pictures, and the new one sent their sound. By the same mistake, one restart in 16 drew the old run's number, and its word confirmed the old frames.

**Fix.** The pass has 15 bits and is drawn at the start. The bits came from the process's number, which a receiver knows from the flow. Word is kept by
pass and run. A new process also sends nothing from before it had the time, since no bound covers that. One restart in 32,768 draws the same pass, which
matters only if the old process ran ahead by more than the restart took.

**Cost.** After a restart, a level with a long `lag` comes back that much later. The stamp's layout has changed.

**Tests.** `drills.restart-after-step` had 52 misaligned frames before, and has none. `Ledger.ARestartedProcessConfirmsNothingOfTheOneBefore`.

**Tried.** Two more bytes in the stamp would have changed every flow's admitted rate. Sending the early sound with no bound was also safe, but marked
one-clock routes for their clock, which the judge rightly refused.
