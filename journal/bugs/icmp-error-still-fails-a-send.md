# An ICMP error for one host could still fail a send to another

Found by the project's own test, `runtime.TwoCables.ABurstOfIcmpErrorsCostsAnotherNothing`. It failed once in about 500 runs, on a busy host: one send of 20,000 failed.

**Cause, by reading.** The send is tried again with errors turned off and cleared. Another CPU may have passed the kernel's check of that option just before, and sets the error just after.

**Fix.** It is tried once more while they are off. Each CPU can have only one such error under way.

**Not shown.** The failure did not come back in 500 runs without the fix, or in 1,000 with it. So this cause is not proved, and no test fails every time without the fix.
