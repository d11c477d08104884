# Journal

Each page records a design decision: the problem, the options with their figures, and why one was chosen. Its figures are of their time, and
[the manual](../README.md#manual) has the current ones. The experiments hold the comparisons and the designs that lost.

[bugs/](bugs) has a page for each bug: who found it, how it showed, its cause, the fix and its test. Those that are open are in
[the known issues](../docs/known-issues.md). [The round of fixes for 0.6.0](fixing-0.6.md) says how they were found, and what went wrong.
[Merging the work that was set aside](merging-the-set-aside-work.md) says how 0.9.0 began.

## Media

- [Being ready at the frame: stalls, loss, backfill and floods](ready-at-the-frame.md), with [`first-packets`](../experiments/first-packets)
- [Trunks, joins and backfill](trunks.md)
- [Backfill from far venues](far-backfill.md)
- [Where the time goes, with twins](where-the-time-goes-3.md)
- [Where the time goes in 0.9.0](where-the-time-goes-4.md)
- [Cold takes on narrow lines](narrow-lines.md)
- [Regions on separate machines](regions-on-machines.md)
- [Slots, in place of one tick for the plant](slots.md), with [`slots`](../experiments/slots)
- [Appointments, and a node's wake-ups](appointments.md), with [`slots`](../experiments/slots)
- [Runs: fewer bytes, fewer times](runs.md), with [`single-packets`](../experiments/single-packets), [`held-runs`](../experiments/held-runs)
- [What a calm match day costs against 0.6.0](calm-cost.md)
- [Compressed pictures as opaque frames](compressed-pictures.md)
- [Gateways](gateways.md)
- [Fallbacks, and alarms for content](fallback.md)
- [Running the remote match](remote-match.md)
- [A process keeps its ports](kept-ports.md)
- [Channel maps](channel-maps.md)
- [Crossing the features in the seeded search](crossing-features.md)
- [Tracing the search's charges on status and healing](tracing-the-search.md)
- [Sound without a proof of one sample](wider-bounds.md)
- [Big flows in the kernel](kernel-forwarding.md)
- [Big pictures on every core](shards.md), with [`router-per-shard`](../experiments/router-per-shard)
- [Threads by load, and no cliff](threads-by-load.md)
- [One copy for many destinations](shared-levels.md)
- [Big pictures: fewer passes over each byte](big-passes.md), with [`big-passes`](../experiments/big-passes)
- [Choosing among equal paths](paths.md)
- [Putting a foreign stream on the timeline](foreign-streams.md)
- [Believing a foreign sender only as far as its stream bears it out](untrusted-senders.md)
- [Merging legs before timing, and knowing a sender at a new address](merged-legs.md)
- [One filter for each foreign stream's clock](foreign-clocks.md)
- [Who sends to a port is recorded, and not guessed](senders-on-a-port.md)
- [A level that may play unaligned](unaligned-levels.md)
- [A foreign stream plays beside another level only on evidence](pairs-need-evidence.md)
- [Sound follows a creep, and each move is marked](sound-follows-a-creep.md)
- [A route names its stream](stream-tags.md)
- [Keeping to what an SDP declares](pacing.md)
- [The real runtime](runtime.md)
- [Sockets on real networks](sockets.md)
- [Links within a host, and the cost of waking](pipes.md)
- [Measuring links, in place of believing the plant file](measured-links.md), with [`planned-jitter`](../experiments/planned-jitter)
- [Choosing a link offset, and changing it on air](link-offset.md)
- [Receivers, networks and controllers that are not ours](real-receivers.md)

## Clocks

- [The clock bound](clock-bound.md)
- [Jumps, queues and steps](clock-jumps.md)
- [Clocks that step together](clock-testimony.md)
- [Word of a clock, through every router](clock-word.md), with [`clock-costs`](../experiments/clock-costs) and [`fewer-clock-wake-ups`](../experiments/fewer-clock-wake-ups)
- [Long gaps, and first round trips on disk](clock-gaps.md)
- [Crossing every link at every beat](every-beat.md)
- [Keeping account of a link's two ways](link-symmetry.md)
- [Noise on a long link](bugs/tight-long-link-holds-word-back.md), with [`fine-crossing`](../experiments/fine-crossing)
- [A step behind an equal delay](bugs/step-hides-behind-an-equal-delay.md)
- [What no measurement can check](unmeasurable.md)
- [Needless mutes](needless-mutes.md)
- [Using a host's disciplined clock](host-clocks.md)

## Salvos and the registry

- [The salvo protocol](salvo-protocol.md)
- [Naming frames from measurements](margins.md), with [`naming`](../experiments/naming)
- [Time to mend a fetch, in place of arming](time-to-mend.md)
- [Committing at once, and picking the frame late](picking.md), with [`picking`](../experiments/picking)
- [Twins, and a pool](twins.md)
- [Twins tell each other what they hold](twins-word.md)
- [Twins at scale, and following the other](twins-at-scale.md)
- [Arming a salvo where the forecast is in doubt](arming.md), with [`arming`](../experiments/arming)
- [Takes across long links](far-takes.md)
- [A salvo's timeline, and what was taken out of it](take-timeline.md), with [`take-timeline`](../experiments/take-timeline)
- [What held takes up on a calm Larkspur](late-takes.md), with [`late-takes`](../experiments/late-takes)
- [Standby sources](standby.md)
- [Why salvos failed on starved machines](starved-takes.md)
- [One state machine for a take](take-states.md)
- [An as-run log that lasts](as-run-log.md)
- [Each node's account in the as-run log](as-run-accounts.md)
- [Announcing an epoch](announcing-an-epoch.md)
- [Noting aired takes on a node's disk](noting-aired-takes.md)
- [A node's journal, and periods of the plant's time](nodes-journal.md)
- [Stopping an all-or-nothing salvo, and what else a lock met](stopping-whole.md)
- [A saved salvo meets a lock](yielding-to-locks.md)
- [A level that the source lacks](lacking-levels.md)
- [Takes that are replaced, withdrawn or forced](withdrawn-takes.md)
- [Handing a node over](hand-over.md)
- [Takes beside other takes](takes-beside-takes.md)
- [Counting capacity fast enough for a salvo](admission.md)
- [The link offset that a route needs](readiness.md)
- [Status that cannot look fresher than it is](status.md)
- [Status that showed green and should not have](degraded-and-protection.md)
- [`both` on evidence](proving-planes.md)
- [The replicated log](log.md), with [`etcd-log`](../experiments/etcd-log), [`log-store`](../experiments/log-store)
- [Old entries replay in a frozen copy](frozen-migration.md)
- [Failing over within a few frames](failover.md)
- [A frozen leader, clients that ask twice, and what counts as a flood](hedging.md)
- [Control by the plant's links](control-by-the-links.md)
- [Losing the leader, and a full host](trouble-stays-small.md)
- [Changing which replicas vote](voters.md)
- [Nothing enters the log unless it applies](sound-entries.md)
- [A registry that went back in time](gone-back.md)
- [What may be playing](what-may-be-playing.md)
- [Recovery copies the nodes' timelines](copying-timelines.md)
- [Locks, undo, explanations, events and drains](operations.md)
- [Changing a running plant](editions.md)
- [Changing a plant of ten Larkspurs](large-editions.md)
- [What a start may decide by itself](starting-unattended.md)
- [Changes beside a process that is cut off or behind](laggards.md)
- [Marked frames when the replicas return](returning-replicas.md)

## Interfaces

- [The API's place beside the machine](api.md)
- [Panels, their numbers, and hearing of a cut](panels.md)
- [The web server under a crowd](web-server.md)
- [Limits that locked others out](fair-shares.md)
- [Changing credentials on air](credentials.md)
- [Encrypted links, and venues that dial in](venues.md)
- [People have names and limits](named-users.md)
- [Bookings](bookings.md)
- [The console](console.md)
- [The console airs only what was chosen](console-slips.md)
- [What Enter means in a search](console-search.md)
- [The text of sheets](sheet-text.md)
- [The plant's time zone](time-zone.md)
- [The NMOS registry](nmos-registry.md)
- [IS-05 on top of the log](nmos-node.md)
- [IS-08 as a view of the routes](is-08.md)
- [What users call, on ten Larkspurs](calls-on-a-large-plant.md)
- [Packaging and monitoring](packaging.md)
- [Smaller differences between releases](release-differences.md)

## Speed and size

- [The real bottleneck in pg_test](pg-test.md)
- [Baseline](baseline.md)
- [The figures of release 0.4, beside the release before](figures-0.4.md)
- [The figures of release 0.5](figures-0.5.md)
- [What 0.8.0's fixes cost: earlier runs](figures-0.8.md)
- [The figures of release 0.7, and why calm takes were slower](figures-0.7.md)
- [The figures of release 0.9](figures-0.9.md)
- [Larkspur on 12 cores](cores.md)
- [Copying once, and what stands in the way of halving the cost](pages.md)
- [Small National collapsed in the lab's network](small-national.md)
- [Overload and cost: each aim, and what stands in the way](table-b.md)
- [One process for a host](chassis.md), with [`chassis`](../experiments/chassis)
- [The media path waits for memory](cold-memory.md), with [`huge-text`](../experiments/huge-text)
- [The tail: stalls, margins and memory](stalls.md)
- [Why big salvos missed their frame](salvo-tail.md), with [`scheduling`](../experiments/scheduling)
- [CPUs that wake late](understudy.md), with [`understudy`](../experiments/understudy)
- [Memory](memory.md), with [`unmap-code`](../experiments/unmap-code)
- [Three trade-offs, built both ways](tradeoffs.md), with [`tradeoffs`](../experiments/tradeoffs)
- [A plant that is too heavy for its host](overload.md)
- [A full host](full-host.md), with [`full-host`](../experiments/full-host)
- [Past capacity: shedding whole outputs](shedding-outputs.md)
- [What the judge excused](judge-excuses.md)
- [Busy hosts, slow machines and overload](weather.md), with [`weather`](../experiments/weather)
- [Recording real machines, and replaying them](recorded-weather.md)
- [Salvos between machines](salvos-between-machines.md), with [`starved-hosts`](../experiments/starved-hosts)
- [Where the time goes](where-the-time-goes.md), and [again, with picked frames](where-the-time-goes-2.md)
- [A salvo's phases, in the product](phases.md)
- [What a stall costs on real machines](late-is-not-lost.md)
- [Going wide](wide.md)
- [Beside the peers](peers.md), with [`bare-router`](../experiments/bare-router), [`receive-calls`](../experiments/receive-calls), [`send-calls`](../experiments/send-calls)
- [Ten Larkspurs, and separate machines](scale.md), with [`mended-paths`](../experiments/mended-paths)
- [Regions](regions.md), [salvos across them](salvos-across-regions.md), [manifests on tie lines](tie-manifests.md), and [what is left of them](regions-remaining.md)
- [Scale, as measured on 0.3.0](scale-0.3.md)
- [The first run of slots and testimony on real machines](across-machines.md)
- [A surge at ten Larkspurs](surge.md), with [`denser-trees`](../experiments/denser-trees)
- [A registry that takes more changes](registry-throughput.md), with [`trees-by-place`](../experiments/trees-by-place)
- [Floods of small salvos](floods.md)
- [A flood that was refused, though it was being served](flood-refusals.md)

## Checking and building

- [The judge, its test signal, and what the network drills found](judge.md)
- [A judge that can fail](a-judge-that-can-fail.md)
- [Tracing `lost_change` on overloaded plants](lost-changes.md)
- [Simulation, drills and the seeded search](simulation.md)
- [Faults that other systems have had](field-faults.md)
- [Plants drawn from a seed](drawn-plants.md)
- [The independent check](independent-check.md)
- [Tracing what the independent check found](independent-findings.md)
- [The last independent check of 0.7.0](final-check-0.7.md)
- [The last independent check of 0.9.0](final-check-0.9.md)
- [Trials for the kinds of bug that it missed](independent-trials.md)
- [Undoing fixes, to see that their tests fail](undoing-fixes.md)
- [Tests that were changed after they failed](changed-tests.md)
- [Loosened tests, and what stands for each now](restored-tests.md)
- [Unsteady tests of NMOS and the console](unsteady-web-tests.md)
- [Making the whole check steady](steady-tests.md)
- [The work that was set aside after 0.7.0](set-aside-work.md)
- [Unsteady tests of hosts](unsteady-host-tests.md)
- [Reading the code against what it relies on](rereading.md)
- [What the code relies on, with the documents open](dependencies.md)
- [What CI costs](ci-cost.md)
- [CI in lanes](ci-lanes.md)
- [Ten folders, and six files to a compiler](layout.md)

Two scripts serve the experiments. [`compare-designs`](../experiments/compare-designs) builds a commit with a patch and runs each of its designs in turn.
[`run-alone`](../experiments/run-alone) builds one C++ file and runs it with only loopback.
