# The salvo protocol

**Problem.** 500 destinations on 36 nodes must cut on one frame within 60 ms of the request, and no replica's failure may
split them. The frame grid takes up to 20 ms of that. A cold join takes up to 27 ms and a commit about 7 ms, and a forwarded
request 3 ms more, so these cannot run one after another with any margin left.

Timings here are simulated unless they say otherwise. Computing takes no time in simulation, so they are floors.

## Choices

**Push state, not operations.** The first sketch sent nodes *take*, *rename*, *cancel* and *fail* messages. Each pair of
them that could be lost or reordered needed a rule, and a resync needed a second protocol. Nodes are now sent a destination's
whole timeline, and keep one invariant: what plays is the base with the fired takes laid over it in order. Supersession falls
out of the order. A cancelled take that fired, a failed take after a restart and a restored backup all break the invariant in the
same way, so one put-back handles them. The operation design was never built.

**Settling through the log.** A failed take must leave the old sources playing, so the registry has to keep them until it
knows that the take fired. Folding by time would forget them for a node that was only cut off. The leader instead logs, at most
ten times a second, the takes that nodes have reported fired. The cost is that old flows hold their capacity about 300 ms longer.

**No answers from the leader.** The replica that took a request answers when it applies the entry, which a follower does before
the leader. Failover is then only forwarding again. It forces rejections into the log, which turned out to be needed anyway: with
an unlogged rejection, a delayed copy of the request could be accepted after the client was told that it would never fire.

**Every replica pushes, and vouches only in time.** Both rules were taken out to see whether they matter.

| Drill | As built | Without the rule |
|---|---|---|
| `salvo-failover`, 26 big salvos and 16,600 small ones | none split, none renamed | only the leader pushes: 10 split, one of them 380 to 120 |
| `salvo-late`, 40 big salvos | none split, 12 renamed whole, the slowest in 110 ms | late replicas push as if in time: 5 split |

The first `salvo-late` had 11 salvos, 3 ms apart in lateness, and passed without the rule. The window in which one room
can make the frame and another cannot is only about 2.5 ms of each 20.

**Hints are not trusted for atomicity.** A replica that is cut off may have got its hints to only some nodes, and the others
would then miss for want of media. So the frame must also be reachable from a second sender, without the noise margin. Waiting
for the entry's path on every cold salvo was the first version; a second hint from the leader is 4 ms sooner.

**History.** No bounded store can make arbitrary ids safe for ever. Whole records shrink to 32-byte stubs, which at 200
salvos a second reach back about 45 minutes.

## Cost

On Larkspur, 6 simulated seconds gave 54 ms for the slowest of 3 big salvos and a p99 of 34 ms for 216 singles already in the room.
Across `salvo-failover`'s 26 faults the slowest take was 237 ms, of which 200 ms is the client waiting for a paused replica.
An election takes about 100 ms. As real processes on a shared machine, the slowest big salvo took 250 ms and none was renamed, but 47 of 16,661 small
takes failed, nearly all by being renamed. An earlier run on the same machine, more heavily loaded, had 456 ms and 209.

The agent's share of a frame with no change is 7 ns (`build/agent_bench`, on a shared machine).

The goal of a few hundred microseconds of leader time for 500 routes is **not met**. Admission alone takes 0.7 to 1.4 ms on a shared
machine, and timers around each step showed it to be about four fifths of the leader's time before the append. A follower at first
checked and released every route before it hinted or forwarded, which put that cost on the path twice more. It now forwards first, and
where every link could carry the whole salvo it walks only 24 sample routes, to bound the backfill that nodes ask for. The accounting for
an applied entry waits until its pushes have left.

## Bugs that tests and drills found

| Seen | Cause | Fix |
|---|---|---|
| After an outage, a destination flashed through four obsolete sources | each missed take was renamed and fired on its own | a missed take that a later one covers waits, and fires only if that one fails |
| A node 150 ms away took a second to catch up | the lead for a renamed frame only doubled | it grows fourfold |
| Takes of 720 ms, just after a clean failover | a paused leader measured its pause on every entry in flight, took the median for its normal commit time, and used it when it next led | overlapping commits count once, and only while leading |
| A take over a nearly full link missed its first frame | backfill is paced to spare capacity, and the fetch time was only a round trip | the fetch time includes the salvo's backfill |
| A real node answered a salvo with HTTP 500; a simulated one did not | a real node drops other nodes' destinations to save memory | a node takes salvos only for its own |
| Cuts on frames that "no entry named" | the judge stopped looking up a missed take because another named the same source | it looks again unless it saw the cut |

The first fix for the last one looked again only after a declared fault. It passed in simulation and failed on real processes, where a busy
machine causes misses too.

Three drills were wrong. `cut-off` replayed reports from a killed node, and stopped biting when the simulator began to lose a killed
process's messages; the node is now paused. `salvo-order` removed a source at the instant of the take, which then cut cleanly, since the first new frame is captured
before the request is made. `salvo-failover` could resend to the replica that it had just paused, and so timed the client's patience twice (419 ms).

Found by reading: the limit of 256 takes on a destination ignored entries in flight, and a node would have refused the overlong timeline for good.

[withdrawn-takes.md](withdrawn-takes.md) has the later faults: replaced takes, forced ones, and hints that leave late.
