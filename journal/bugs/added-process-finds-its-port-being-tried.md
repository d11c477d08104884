# An added process ended because a replica was trying its port

Found by running `independent.Promises` over and over on a full machine.

**How it showed.** `fabric apply` was accepted. The added node ended at once with "cannot listen on UDP port: Address already in use", and `up` does not
start a process twice. The plant had a network namespace to itself.

**Cause** (by reading). A replica vets a change by binding each new port for a moment. A resend of the change may still be vetted on one replica after another's
copy has been accepted, and the process has been started. If that thread loses its CPU between binding and closing, the port is taken.

**Fix.** A process that starts waits up to 2 s for its links' ports. The TCP ports need nothing, since a probe that does not listen is in nobody's way.

**Cost.** A process that runs without `up` takes 2 s longer to say that a link's port is in use.

**What was dropped.** A lock around the probe would let a paused replica hold up every start.

**Test.** `runtime.TwoRouters.APortThatIsOnlyBeingTriedIsWaitedFor`, which failed without the fix.
