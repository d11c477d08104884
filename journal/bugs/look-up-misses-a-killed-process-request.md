# A look-up said "not on record" while another process held the take

Found by a model that read the code, and shown by another in the simulator.

**How it showed.** A node passed a take on and was killed. The take was 0.5 s on its way, a look-up meanwhile said 404, and the take cut. The same
happened at a replica that had forwarded a take and restarted, and whenever a look-up or a cancel overtook its salvo.

**Cause.** A replica knew only of its own sendings, and of another replica's hang-up.

**Fix.** Every report says how old its sender's oldest open request is, and a new process answers for its last run for 2.5 s. A 404 waits until each
node and replica has shown that it holds nothing older than the look-up, or has been silent for 3.5 s, or until 2.5 s have passed. A cancel of an
unknown id waits likewise, and is sent again if its salvo arrives. A replica that wakes from a stall of 2.5 s refuses what came during it.

**Cost.** A 404 takes 0.2 to 0.4 s, since nodes are not hurried to report. It takes up to 2.5 s just after a process has started or gone silent.

**Rejected.** Recording the look-up, so that the leader refuses the id: viewers would write to the log, and a valid take would be refused. Always
waiting 2.5 s: too slow for a checker that looks up many ids.

**What is left.** A process that only this replica cannot hear is not waited for, once that has lasted 3.5 s.

**What a second model found.** It tested that fix, and had written none of it. A follower that was frozen for 2.3 s, or had started cut off, was
written off as silent and then passed its request on. So only nodes are ever written off now, after 4.5 s, and a waking replica need refuse nothing
more. While a replica is down, every 404 takes 2.5 s.

**What the wait broke.** The command line gave a replica 1 s, and each new try began the wait again. `save` and `drain` look their id up before they
refuse a name, so a typing mistake ended as "unknown". A look-up or cancel now gives a replica 4 s in its second round (4 s in the first let two frozen replicas hold a cancel for 8 s), and such a refusal does not wait for other
processes. `cli.TrueAnswers.WithAReplicaDown` shows both.

**Tests.** `registry.LateRequests.NoLookUpMisses*` and `ACancelThatOvertakesItsSalvoStopsIt`.

**Five replicas, one frozen.** Another tester found that the rounds then used up the command's 10 s. A look-up or cancel now asks each replica in turn
and hangs up on none.
