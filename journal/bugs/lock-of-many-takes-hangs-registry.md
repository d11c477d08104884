# One lock of a long schedule hung the registry

Found by a model that tested the life of a take, and had written none of it.

**How it showed.** With 80 takes scheduled for each of 200 monitors, a lock of the 200 left no replica accepting any take for over 30 s. With 20,000
takes it was 75 s.

**Cause.** Each withdrawn salvo had its own entry to confirm it, and applying each copied and searched the lock's whole record, which lists them all.

**Fix.** One entry confirms up to 4,096 withdrawals of any salvos, and a lock's record is brought up to date once for each entry.

**Tests.** `registry.LongSchedule.ALockOfItIsConfirmedInAFewEntries`.
