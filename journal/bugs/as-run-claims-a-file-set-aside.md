# A new as-run file claimed the last lines of the damaged one

Found by a model that tested the log and had written none of it.

**How it showed.** A file was set aside on air. The last 2.6 s of lines were gone for good, with no gap.

**Cause.** Lines are written at once, and vouched for 2.8 s later. The recorder did not know that the file had changed in between.

**Fix.** The ledger counts its writes, and a claim is void in a file that has had fewer than it rests on. A question reads the count after its search, since the recorder may be seconds behind.

**Tests.** `as_run.KeptLog.AFileThatIsSetAsideTakesNoLinesWithIt`, `as_run.StoredLog.AClaimIsVoidIfTheFileHasLostTheWritesBeforeIt`.
