# A link lost packets as its first big picture arrived

Found by the project's own tests, `runtime.BigStreams.*`, which failed in 6 of 120 runs on a busy host. The release build's tests had failed once in CI, and
this may have been why: the name of the test was not kept.

**How it showed.** Up to 15 batches of the first round never arrived. The kernel counted them as sent, and as neither read nor dropped.

**Cause.** On loopback a port is shared only once it needs a twin. The first twin was made only to form the group, and then closed. Until the filter was on,
the kernel spread arrivals over both sockets, and those that went to the twin were closed with it. A comment had accepted this as a matter of microseconds.

**Wrong guess.** That other tests' plants had taken the port. One other test did get a stranger's packet, so each test now has a network of its own, but these failed there too.
Then that the filter alone would do: a twin that is being closed leaves its group before it stops matching, and one packet in 700 was still lost.

**Fix.** A link's socket forms its group, with the filter, before it is bound, and needs no such twin. It is still bound alone, so a second copy of a process is refused the port,
and the filter does not run until there is a twin.

**Cost.** About 0.1 ms for each of a process's link sockets, as it starts.

**Test.** `runtime.TwoCables.TheFirstTwinTakesNothingThatArrivesAsItIsMade`.
