# The NMOS registry

**Problem.** Registrations must survive a failover and a restart, page alike on every replica, and cost takes nothing.
The registries in the field keep one model under one lock: a storm makes nodes miss heartbeats, and a fast stream of
changes grows a subscriber's queue until memory runs out.

All timings here were taken on a shared 32-core machine with a load average of 50 to 300. They are indicative only.

## Decisions

| Question | Chosen | Considered, not built |
|---|---|---|
| Which log | The registry's, through an *annex*: its entries skip the route state and take no revision. | A second Raft group isolates storms better, but elects and heartbeats in plants that never use NMOS, and shares the disk anyway. |
| Batching | Four batches of at most 32 KiB under way a replica, numbered so that a repeat after a failover applies once. | An entry a resource would put a storm's whole queue ahead of a salvo. |
| Heartbeats | Gossiped every 100 ms. Only the removal is an entry. | In the log, each would cost an fsync. |
| Queries | A copy on one low-priority thread, fed in order from the machine's thread, after a quorum read. | A read-write lock would let a query hold up the thread that names frames. |
| Filters | Text, a 1,024-bit Bloom signature and a table of values for each resource. No query parses. | Parsed trees take several times the memory. Indexes on fields cover only those fields. |
| Slow subscribers | One grain in flight, and changes merge by id. | A bounded queue that disconnects cannot even carry the first sync of 27,000 receivers. |
| The plant's own resources | Stamps come from one entry, made at the first query, and from the entries that settle takes. | Nodes registering themselves would add three log writes to every route change. |
| Third-party receivers | A route state of their own, `relayed`, in the salvo's one entry. The leader delivers and records the result. | Splitting the salvo at the API makes two entries, and a failover could land one. |

At first candidates were parsed. The signature cannot help a range or a negation, so `lt(label, ...)` over 9,000 receivers parsed them all, in 20 ms.
The table has 16 bytes a value: a hash of its path, and where the same bytes lie in the resource's text. That query then took 1.1 and 5.1 ms in two runs on an idle
machine. Building the table at the first such query would save memory, but that query would be as slow as before.

## Batches in flight

On an idle machine, one batch at a time took 1.92 s against nmos-cpp's 8.55. The guess was that registration follows the disk. But a sync took 0.11 to 0.20 ms, and a round to the log about 2 ms: a dozen
thread wake-ups, since even a quorum read with no disk takes 0.7 ms. So rounds now overlap. Each lane counts as a run of its own, which left the ledger as it was.

| Batches under way | Seconds for 16,296, two runs | Log writes |
|---|---|---|
| 1 | 1.76, 2.35 | 827, 809 |
| 1, with the timer set four times a request, as it was | 1.39, 1.89 | 734, 811 |
| 2 | 1.25, 1.69 | 1,233, 1,238 |
| **4** | 1.38, 1.34 | 1,375, 1,333 |

Sparing the timer gained nothing that shows through the noise. What is left is the one web thread, at about 65 us a request with a flat profile.

## Locks

A third party's lock is in the registry's own state, by receiver id, and not in its registration: a device that restarts must come back
locked, and backups and forced recovery keep locks but drop registrations. The leader lists the receiver's waiting salvos in the lock's entry, so that the
state can cancel them without asking the annex. Writing this showed a fault: a lock that cancelled a whole `"require": "all"` salvo left its third-party routes to fire.

## Who owns a registration

`devices.txt` let a listed address register without a token, and so also replace or delete any other device's resources. IS-04 has no owners.

| Option | Why not, or why |
|---|---|
| Allow only the address in the node's `href` | The device writes that itself, and many register from another interface. |
| Check on the replica that is asked | Two replicas could each let a different device have one id. |
| **Store an owner with each node, and refuse in the ledger** | The log's order decides, and the owner survives a failover. Children follow their node. |

The replica checks first as well. A 0.2.0 replica applies every change in the log, so during a rolling upgrade a trespass must not get there.
A node stored with no owner goes to the first device that sends its heartbeat. Giving it to the operator would have had every device
refused until its registration lapsed, and takes that were scheduled for its receivers lost.

## DNS-SD

Avahi's library is opened with `dlopen`. Linked in the usual way, it would bring D-Bus into every process of every plant. Each replica publishes a
host record of its own, because the machine's name can stand for addresses that the replica does not listen on. Both halves are off by default: a test plant
should not attract a studio's devices. nmos-cpp at first found nothing, because on Linux it needs `libnss-mdns` to resolve any `.local` name.

## Lingering lost

With one batch under way, clients that wait for their answers split into two groups that take turns, so a batch holds
half of them. The guess was that waiting for the answered clients to return (half a round, 3 ms at most) would halve the writes.
Registering 16,296 resources on 48 connections, in alternate runs:

| | Seconds | Log writes |
|---|---|---|
| no wait (kept) | 1.05, 1.25 | 807, 783 |
| linger | 1.58, 1.76 | 746, 729 |

Half a round is less than the one web thread needs to turn 48 requests round, so the wait mostly ran out. The change was six lines, and was dropped.

## What the outside found

- IS-04-02 passed 72 at its first complete run. `ENABLE_DNS_SD = False` does not stop its two mDNS tests, which failed until the replicas were advertised.
- nmos-cpp's node refused a salvo to an L16 source with a bare 500, because its receivers take L24 alone. The route
  showed `failed`, as it should. Its `media_types` are now checked when the salvo is planned.
  With L24 it switched. In three runs its activations came 0.2 to 0.7 ms after the named instant, by its own account.
- Twice a plant lost its quorum for seconds with no fault injected, and two runs of the suite on a sanitizer build failed
  11 and 3 tests by timing out. The first guess was a bug after failover, but six repeats showed none. Then four separate plants
  were watched beside a plain `fdatasync` loop: all stalled together, when one sync of the shared disk took 0.97 s.
  A replica whose disk stalls answers 503, even to queries. The earlier, longer stalls were not watched in that way.

## Beside nmos-cpp

Current figures are in [nmos.md](#speed-in-020). The first version, in one run of `nmos_bench` on each in turn, at a load average of 100 to 125, neither with real-time priority. Ours had three replicas
with real syncs, and was asked through a follower.

| | Ours | nmos-cpp | Ratio |
|---|---|---|---|
| register 16,296 resources, 48 connections | 3.05 s | 8.99 s | 2.9 |
| heartbeats a second | 16,604 | 8,646 | 1.9 |
| query by id, p50 | 0.91 ms | 0.95 ms | 1.0 |
| by label | 1.61 ms | 18.9 ms | 12 |
| by device, 188 found | 2.48 ms | 33.8 ms | 14 |
| by RQL range | 21.5 ms | 61.2 ms | 2.8 |
| all receivers | 7.6 ms | 119 ms | 16 |
| updates a second of 600, beside four query clients | 600 | 43 | |

The goal of five times was met for filters on equality, and missed for registration and ranges. Other
runs took 4.4, 5.0 and 8.4 s (the last with lingering), 11.1 s on 24 connections, and 1.05 to 1.25 s with real-time priority. Four more
runs of nmos-cpp did not finish under that load.

## Speed in 0.2.0

Version 0.2.0 beside nmos-cpp (commit df7fc571, release build), one after the other on an otherwise idle 32-core virtual machine. The fabric has three
replicas that sync to disk, and is asked through a follower. nmos-cpp keeps one copy, in memory.

```sh
bench/nmos_peers.py registry --nmos-cpp FOLDER
bench/nmos_peers.py bulk --nmos-cpp FOLDER
```

| | fabric | nmos-cpp | Ratio |
|---|---|---|---|
| register 16,296 resources on 48 connections | 1.44 s | 9.67 s | 6.7 |
| heartbeats a second | 27,200 | 7,186 | 3.8 |
| query of 9,000 receivers, median: by id | 0.71 ms | 1.47 ms | 2.1 |
| by label | 1.19 ms | 22.1 ms | 19 |
| by device, 188 found | 1.10 ms | 33.7 ms | 31 |
| by RQL range | 5.10 ms | 70.2 ms | 14 |
| by RQL negation | 4.82 ms | 56.1 ms | 12 |
| all of them | 8.00 ms | 98.1 ms | 12 |
| updates a second of 600, beside four query clients | 600 | 171 | |
| IS-05 bulk of 500, median of 15 (range) | 60 ms (42 to 91) | 334 ms (242 to 445) | 5.5 |
| single IS-05 PATCH | 10.2 ms | 8.8 ms | 0.9 |

Each is one run. Registration took 1.34 and 1.38 s in two others. The fabric's IS-05 times include the wait for
a frame at 50 Hz, since it answers only once the change plays. `build/nmos_bench URL [CONNECTIONS]` gives any registry the same load.

`bench/busy_web.py` times about 100 single takes a row at a replica with credentials, while another address keeps it busy:

| Median / worst, ms | Reply | Reply on a new TLS connection | Request to cut |
|---|---|---|---|
| alone | 4.3 / 9.0 | 13.7 / 15.8 | 21.6 / 30.8 |
| 8 clients querying 9,000 receivers without a pause | 3.6 / 12.7 | 12.1 / 26.1 | 21.6 / 31.4 |
| 400 TLS handshakes under way at all times | 3.4 / 4.4 | 12.5 / 91.9 | 20.6 / 30.6 |

## The AMWA suites

AMWA's nmos-testing (commit 264fb7a) on version 0.2.0, with multicast DNS-SD on, in network and mount namespaces with their own Avahi and no route out. IS-04-02
ran against three replicas, and the others against a two-leg node with 12 senders and 6 receivers.

| Suite | Pass | Fail | Others |
|---|---|---|---|
| IS-04-01 | 57 | 0 | 10 disabled (7 IS-10, 2 unicast DNS-SD, 1 for older nodes); 1 manual; 2 optional and not implemented (`attached_network_device`, constraint set preferences); 1 warning (the deprecated `senders` and `receivers` lists are empty) |
| IS-04-02 | 74 | 0 | 16 disabled (IS-10); 2 automatic checks find no resource to try; 1 manual |
| IS-05-01 | 62 | 0 | 7 disabled (IS-10); 9 that the suite has replaced |
| IS-05-02 | 56 | 0 | 14 disabled (IS-10) |

No test was changed. The suite had `SDP_PREFERENCES` set to the node's format, SDPoker 0.4.0, local copies of the specifications, and small
stand-ins for its `ramlfications` and `xeger` libraries. IS-04-01 ran as two halves. The plants allowed the origin `null` and the suite's
made-up addresses, and the registry had one persistent subscription.

nmos-cpp's example node, listed in `devices.txt` of a plant with credentials, finds the replicas by DNS-SD, registers all its resources
and keeps them when the leader is killed. One salvo then switches its video, audio and data receivers to its own senders and to a source
of the plant, at the named instant by its own account.

### Again on 0.4.0

The same commit of the suite ran against a2921d93, with three replicas and a two-leg node of 24 senders and 6 receivers, all on loopback. The
stand-ins were written anew, and IS-04-01 ran whole. IS-04-01, IS-04-02 and IS-05-01 gave 57, 74 and 62 passes and no failure, as before. (A first
run of IS-04-02 failed its two DNS-SD tests, because Avahi had not started.)

IS-05-02 gave 55 passes and failed `test_17`, where 8404864 passes all 56 in the same setting. The test wants each leg's `ts-refclk:localmac` to be
the `port_id` of the interface that the leg is bound to. Since ef1cd4fa, `localmac` is one value for the plant, so that a receiver can tell that
streams from different nodes share a clock, while `port_id` still differs by node and leg. None of our own tests compares the two. Going back
would lose the shared clock, and giving every interface the plant's value would leave `port_id` naming no port.

The way out was to stop calling the clock local. The plant does run PTP, so SDPs now say `ptp=IEEE1588-2008:ID:127`, and each node's IS-04 clock is `ptp` with
that `gmid`. The identity is the plant's and not the leader's of the moment: the time runs on through a change of leader, and thousands of SDPs would
otherwise change with it. IS-05-02 then passed all 56. `locked` is a constant, since the resources follow from the plant alone; a node in holdover still says true.

### Again after 0.6.0

The same commit of the suite, with three replicas and a two-leg node of 24 senders and 6 receivers on loopback, and new stand-ins. IS-04-02, IS-05-01 and IS-05-02 gave 74, 62 and 56
passes. IS-04-01 gave 55, since [a fix in 0.6.0](bugs/outside-registry-stays-stale.md) made a node register everything again after failing over. With that mended it gave 57.

## The rules in detail

From 1 s before a third-party receiver's cut, the leader enables the plant's sender and schedules the activation. If a request that was held up switches a device back, the fabric hands the last take over again.

The AMWA tests that pass are 57 of IS-04-01, 74 of IS-04-02, 61 of IS-05-01, 56 of IS-05-02, 31 of IS-08-01 and 41 of IS-08-02. One more of IS-05-01 passes or warns: an activation for 200 ms ahead is about 50 ms late if it must wait for a spare input.
The rest did not apply, most because they need IS-10.
