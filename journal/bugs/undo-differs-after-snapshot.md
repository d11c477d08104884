# A restarted replica chose another salvo to undo

Found by a model that tested the log, and had written none of it.

**How it showed.** A user's last take had left the history, while an earlier scheduled salvo was still there. One replica offered to undo that, and
the others said that nothing was on record.

**Cause.** Each user's last salvo was forgotten with its record, but worked out afresh from all records when a snapshot was read.

**Fix.** A snapshot says which records are their users' last.

**Tests.** `registry.Scheduled.ASnapshotKeepsWhichSalvoWasAUsersLast`.
