# A proxy could deliver the command line's take long after the command had given up

Noted by the model that wrote `Fabric-Deadline`, and shown on real processes by another.

**How it showed.** `fabric take` ended as unknown, the id was not on record, and the take cut when the proxy passed it on later.

**Cause.** The command line sent no deadline, since it does not know the plant's time.

**Fix.** It sends its own host's time in `Fabric-Sent`, and a replica refuses a request that is over 0.5 s from that. The refusal gives
the plant's time, and the command sends again with a deadline.

**What failed.** A tester got past the first fix in three ways: at a replica that had just started and did not know the time, through a node, and with
`restore`. The first now leaves a deadline to the leader, a node passes the time on, and a new epoch checks it too. The time was also taken before connecting, which doubled
a distant operator's wait.

**Cost.** One more round trip on a host whose clock is wrong, or that is over 0.5 s away.

**What is left.** A host whose clock is ahead by just as long as a proxy holds the request, to within 0.5 s, looks timely.

**Rejected.** Always asking first: every take would wait for a quorum's round trip, and 300 ms behind a frozen replica.

**Tests.** `test_a_take_that_a_proxy_delivers_after_the_command_has_ended_does_not_act` and
`test_a_take_from_a_host_whose_clock_is_wrong_gets_a_deadline_by_the_plants` in `tests/app/cli/true_answers.py`, and `editions.Lagging.NothingThatWasSentLongAgoIsTakenUp`.
