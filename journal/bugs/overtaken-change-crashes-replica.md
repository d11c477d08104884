# A change that others overtook crashed the replica that was judging it

Found by the independent check, in about one run of 90. It is one cause of that test's rare failure.

**How it showed.** The leader's clock jumped while three engineers were changing the plant. It lost the lead, took up two more editions, and ended with
SIGSEGV. The kernel's log gave the address, in `may_harm_routes`.

**Cause.** A leader judges a change again if routes have moved since the first judgement. For that it waits for a confirmed status. By then the plant can
be a later edition than the one that the change would make, with more destinations. The search for added destinations then began past the end of the table.

**Fix.** A change whose edition is not later than the running one is refused without being judged. The leader already treated it as void afterwards.

**Cost.** None.

**Test.** `SlowCommit.AChangeThatOthersOvertakeWhileItIsJudgedAgainIsRefused` in `editions_test`, which crashed without the fix.
