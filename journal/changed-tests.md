# Tests that were changed after they failed

A test that is changed until it passes may no longer test anything. Each such change was read again, and the old form run where it
could be. Runs were in simulation, but for the independent check, which ran on a shared machine.

## Weaker than before, and restored

| Test | What had been lost | Now |
|---|---|---|
| clock network | Departure stamps came back at once, and no longer a tick late. | A tick late again. All clock tests pass. |
| `salvo-failover` | No resend during a fault had its answer checked, and 12 salvos were not resent during theirs. The old form was wrong only in its timing: 439 ms on 1 of 3 seeds. | Every old resend is back, beside the new ones. 6 of 6 seeds pass. |
| `cut-off` | With the kill made a pause, no node died in it. | It has both. |
| a take over a tight link | It had no limit on time, where it once had 35 ms. | 90 ms. The planner names 68 to 86 ms there, so the old limit cannot be kept. |
| `microburst` | The 1.9 Gbit/s link, on which salvos once split. | `tests/drills/tight-link.toml`. The old plant passes 3 of 3 seeds in both drills. |
| independent check | Recovery, lost protection and a cancel 1 s ahead no longer failed a run. Any later take excused one that never played. | The three fail a run again. A take replaced late is excused only if its look-up says `replaced`. |

The 2 s limit on renaming stays under `--strict`, since it limits only time.

## Rightly changed

- `old-disk`: only the replica with the full disk answers 503, as the manual says.
- `salvo-order`: the old take cut cleanly, so nothing was renamed, and the drill missed its subject.
- Seed 20587 fails with 18 misaligned frames if the signal reads true time once a packet. It and seed 42491 also pass as the search draws them.
- A backward step applied early makes the test's own true time ambiguous. The clock tests pass today either way.

## What the judge does not see

- A fault on either plane of a new flow excuses a missed frame, though the other plane may have been quick enough.
- A step of a millisecond or more excuses its node's missing frames for 10 s, though the clock needs under 2 s.
- It does not object to `both` where two planes share a router. Only `tests/drills/planes-meet.toml` does.

## A refusal while the leader dies

`cli.Operations` killed the leader and required the very next take, of a locked destination, to exit as rejected. On a busy machine it once exited as
`unknown`: one attempt got no verdict, and the manual says that a later refusal is then reported so. The test was wrong. That take must now end in one of
those two ways, and a second take must be rejected with the lock's reason, as before.

## The second reading

Each later change was read by a reader who had not written it, who then tried to get a real fault past it.

| Change | Fault tried | Verdict |
|---|---|---|
| a take overridden by a cancelled one explains a put-back | a cut to that source 170 frames later, after another take | **Passed the judge.** It now explains only the level's next cut. |
| no put-back is needed where the first source plays again | an operator takes what a cancelled take plays; a second cancelled take fires and stays | **Passed.** So did an older form: a put-back after that operator's take. An accepted take now changes what must be put back. |
| a disk fault holds up a restarted node | 12 s of black while a disk is only slow | **Passed.** Only a full disk counts now. |
| a cancelled take stands in for another on its frame (two rules) | only its level cuts, and the accepted take never does | Caught, as `lost_change` where it was `torn`. |
| a rejected salvo claims nothing; lookups outlast a stall | none: both only remove excuses | Stricter. |
| `unknown` for a take that meets a dying leader | that take passes the lock | Nothing looked. The route is now checked afterwards. |
| the console test finds the focus again | none found: a key sent twice or to the wrong place fails the unchanged assertions | As strict. |
| a test's plant moves if a port is taken | by reading: a plant that sometimes collides with itself | Would pass. The retry is gone, and tests claim their ports. |
| a witness has 16 lookups open at most | by reading: a lookup that is never sent | The drill waits for all, and a lookup is dated from when it was queued, which only asks for more. As strict. |
| the pattern for formulas in an export | no guard at all; no guard on sources | Both caught. |
| the sweep of every GET leaves out the events | by reading | `cli.Operations` reads them, with resuming. As strict. |

The first three forgeries are tests now. The tighter judge passed seeds 1 to 6,000 and every seed kept from earlier searches.

## The third reading

The same method, for the changes since. Every forgery below is in `tests/judge/excuses_test.cpp`. **Passed** means that the judge let it by, and now does not.

| Change or excuse | Fault tried | Verdict |
|---|---|---|
| any fault excuses a cancelled take that fires | it fires while another node is cut off, one router or replica is down, a signal is absent, or after its own cut has healed | **All passed.** The fault must now hit the node, two replicas, or its ways to them. See below. |
| any fault excuses a late replacement or put-back | 4 s late, beside a clock fault at a node that has no part in it | Passed, by reading. The fault must hit the node, a replica, the source or its path. |
| a step excuses a one-clock mute | 50 muted frames; a mute after 2 ms forward, which is no jump | **Passed.** Two frames now, after a step that the manual calls a jump. The independent check has the same limit. |
| the same | a lost frame 10 s after a step that is never taken back | **Passed**, for ever: the step was noted as a fault with no end. It is now an instant. |
| a step excuses lateness by payload | a frame written 15 ms late after a step of 2 ms | **Passed.** The step's size bounds it. |
| so does a start behind a queue | the source has a second, sound link | **Passed.** It also excused a one-clock mute, which was not intended. Every link must be unsound, and the limits of a step apply. |
| a full disk and one restart stop the registry | the replica restarts 11 s after the node, which is black throughout | **Passed.** The reason is right, by the start-up rule, but the restart must come within the node's 10 s. |
| an added destination is judged after 5 s | it plays, and then is black for 4 s | **Passed.** It is judged from its first clean frame, or after 5 s. |
| a removed one until 100 ms before | it loses its last three frames; a stay of under 5 s is misaligned | **Passed.** The 100 ms was not needed, and is gone. |
| a list that comes after the witnesses stop is skipped | it lacks a destination; the list before it never says `live` | **Passed**: only the last list had to be settled, so none had. Only the checks against outputs are skipped now. |
| a request explains a cut that is output after it | the cut is output before it | Caught. |
| `INCONCLUSIVE` | misalignment, or a mute of 3 s, while the host stalls | Caught. Stricter than before, when no lost frame failed a real run. But it exits with 0, and a plant that overloads its own host counts as stalled: only `--timing strict` proves P6. |
| `replant` sent a salvo 0.5 s later | the old time | It passes 6 of 6 seeds, and is restored. |

By reading only:

| Change | Verdict |
|---|---|
| only output frames count toward a missed take's 2 s | Right: skipped frames are judged by themselves. |
| a put-back is judged by the takes that stand | Stricter. |
| a split's window reaches the frame first named; a restart is sought from when frames were written; control delays add up | Right: each corrects the judge's record of when a fault acted. |
| paths follow each edition's links | Right. For 5 s a fault on the old or the new path excuses a plane, where the manual needs about 2 s. |
| a witness looks up first at 2 s, and until the destination is live | As strict, but for a salvo that is forgotten only in its first 2 s. Its take times leave out TLS handshakes. |
| a witness has 128 requests open to a replica; `--look-up-last` | Waiting counts toward the take, so no time is hidden. With that option, no look-up tests P1 during a fault. |
| a cancelled take that fired explains a renamed one's first cut | The reason is right, but any fault allowed it. It must now be one that can hold up that cancel. |
| a take counts as due later by a source's forward step | Right: at most the link offset, for 3 s, against P4's 3 s. |
| a seed's limit is CPU time | A seed that blocks now hangs the search. It cannot pass. |
| a third-party lock is no longer refused | The old test asserted a gap. A bad name still refuses the whole request. |
| RTCP reports come at random | Stricter: every report is checked, and both ends of the interval. |
| placement keeps a venue's routers together, not its node | Weaker, but a choice for speed and no promise. Evenness is now tested. |
| a tick holds at some instant until it arrives | The manual was weakened to fit. The feed still keeps P4. |
| the independent check excuses a restarted node until a quorum is in reach | Right: [P5](../docs/guarantees.md#p5-cut-off) says so. |
| it compares one clock's essences at the frame's start only, for 3 s after a jump | Right while a clock slews at 4%. The judge has always compared one clock's essences so. |

### What the tighter rule found

The promise as first written lets only a cut-off node fire a cancelled take. Held to that, 7 of 10,000 seeds failed: six with a slow disk, which the manual admitted,
and seed 7398, where the leader merely paused for 52 ms. Aimed at that moment, 1 of 60 pauses and 3 of 60 one-way cuts did it, and no kill.
The leader judges a cancel before it commits, and the commit then comes late. The answer said `cancelled` and no more, though the take had been on air.

The cut itself was not removed. A second entry to confirm the first can be late in the same way, and refusing every cancel in the last second
would cost operators more than it saves. So the answer was made true: a replica that answers too late to reach every node gives a `reason` that
warns. The judge lets one replica's trouble excuse the cut only if no answer came without that warning. A cancel by a lock has no such warning.

The tighter judge then passed seeds 10,001 to 20,000. Of 20,000 from 2,000,001 it failed two, as the old one does:

- 2012132: a node whose clock had stepped ahead fired a scheduled take early, and the leader folded it into the base. A take placed before it then
  showed as `wanted` after it. The leader now settles no take before its time.
- 2001182: a source node restarted behind a constant one-way delay of 1 ms on both links, and was 500 us out, unmarked. No exchange can see that, and
  the bound assumes it away. The judge is right to object, and the seed still fails.

With that fix, seeds 1 to 10,000 passed, and two of 30,001 to 40,000 failed:

- 36226 is like 2001182, and still fails: the node restarted with one link down and the other 91 us longer one way. It was 47 us out.
- 33730 was this reading's own mistake. It had also capped lateness by payload at 10 ms, but after a step of 24.7 ms the judge's due times follow
  the source all the way. Those frames were written 7 ms early by the plant's time, like all the others. The step's size alone is now the bound.

## The fourth reading

By reading, against 8bca3a3.

- **4204d98, lateness by payload: legitimate, but looser than the release**, which excused no late frame for a step in its source. A source that is
  ahead does make a punctual frame look late by the whole step, so the 10 ms cap was wrong. The bound is still wider than that reason. It counts
  backward steps, adds steps together, and times only a run's first frame. Where the due times did not follow the source, a frame that is truly
  late by up to the step passes too, for 10 s.
- **Replicas among the targets of `clock_jump`: legitimate, and stricter.** The release had no jumps, and no statement or excuse changed with it.
  A seed now draws other faults than before. Such jumps are rare: eight runs drew three jumps of any target. A run of them alone
  [broke `P1 wanted`](independent-check.md#repeated-on-02b7692).

## Closing the excuses that were left

Each excuse was found by reading, and each forgery is now a test in `tests/judge/`.

| Excuse | Forgery | Now |
|---|---|---|
| any second fault excuses a split | a fault at the source of the destination that did cut, a 50 us step, or a replica that dies after the frame | Each destination that missed needs [a fault in its own way](judge-excuses.md#what-excuses-a-split). |
| any fault at the end excuses a lost change or a missing put-back | a node that has no part in it is down | The same. |
| lateness up to a source's step (4204d98) | a frame written 6 ms late, first or later in a run; a backward step; payloads that never moved | Each frame is timed again by the payloads from before the step. No size of step comes into it. |
| a stall excuses as long again, or 3 s if it lasted 100 ms | a frame captured after the stall; a stall after a salvo's first cut | Only an overlap counts. Waits of threads that only answer queries are no stall. |
| `INCONCLUSIVE`, or even `passed`, with any share unchecked | a quarter of all frames lost under stalls; 60% unread | The drill fails as `unchecked`. |
| a late frame is `judge_stalled` if the last look was over 2.5 ms before | in simulation, where a node is looked at only when it wakes, a node that sleeps and writes late | A simulated look is exact. |

`INCONCLUSIVE` still exits with 0. A stall breaks the promise's own assumption, so a failure would claim more than is known, and `--timing strict` is there for that.

The first rule for splits gave a clock 1 s to undo a step, and several seeds needed a little more. It is now 2 s.
Four more of the first 13,000 seeds were **a fault in the product**. A take whose source is dead is renamed again and again, and takes on one frame
fired together or not at all. When it landed on the frame of a healthy take for the same destination, that one missed too, and its salvo split
for a fault that had nothing to do with it. The renamed take now misses alone.

## The fifth reading

Every change since 0.2.0 (e71df6f), by a reader who had written none of them. **Passed** means that the judge let a forgery by, and now does not.

| Change | Fault tried | Verdict |
|---|---|---|
| 016b858: a node that starts behind a queue may mark its routes | a source restarts while only *another* node's links queue, and loses 40 frames 11 s later | **Passed**, for as long as that queue lasted: any delayed link at the edge of what the node could reach counted. A running router must now be out of its reach. |
| 24688af: only a fault in a take's way excuses it at the end of a run | a change is lost, and its source was down until 2.2 s before the end | **Passed.** The rule was narrower in place but wider in time, 4 s for 2 s. It now needs both. |
| a marked frame just after a cut is excused under a delay | a take cuts to black while both its paths are 1 ms slower, which its link offset easily bears | **Passed**: any delay covered the frame of the cut itself, which P2 says is whole or not cut. Only later frames count now. The two seeds that led to the excuse still each lose a frame, for a cause that was inferred and not shown. |
| a node that steps with no links is excused until it has waited the step out | it leaps a minute, is cut off for 12 s, and loses 2 s of frames from 4 s after it is back | **Passed.** Such a node holds its frames, and has none to wait out. The step's length now counts only if it can have written ahead. |
| 543d592: the clock sweep drew no step of 6 s to 1 min | 400 seeds with only those steps | The gap was too wide: eight failed, all at 7.6 to 9.3 s forward, and only by a mute in the last second. The rig's sources lacked the product's hold after a leap. They have it now, and every size is drawn again. |
| the clock rig's sources hold their frames after a leap | by reading: one holds them for good | Would pass, since a silent source is in no pair. After each fault the tests now ask that none holds. |
| c8f86cb: the two parents' test moved to links of unstated delay | the old plant, on one host | As strict there, but the old plant was left untested. It has a test again: nothing leaks, and the bound holds. |
| 7cd14d0: unpaced backfill is shown up by `microburst-backfill` | the defence taken out, in both | Caught there. `microburst` itself now passes without the defence, so the two belong together. |

Seeds 1 to 6,000 passed with the first two rules tightened, and seeds 700,001 to 706,000 and every kept seed with all four.

By reading only:

| Change | Verdict |
|---|---|
| 24688af: splits, lateness by payload, stalls, unchecked frames | Stricter. |
| 3d75f5b, 322ba49: a take that a restarted node comes up on is left out of the test for a split | Stricter than 0.2.0, where any node's death excused the whole split. It needs a gap in that node's output. |
| 4228fdc: one replica's fault excuses a cancelled take that fires, unless an answer said that it was stopped | Stricter: two faults used to excuse even that. A product that always said `unconfirmed` would pass the judge, but not the independent check. |
| 8d08676: the count of replicas in that rule is gone | No change: every caller gave 1. |
| 26e5310: a test's cancel is no longer awaited | As strict. Its node is deaf, so it cannot be answered, and the test asserts that it is in the log. |
| f57d78e: the pin test wakes 7 ms late, not 5 | As strict: the product's limit went from 2 to 6 ms. |
| 6c36e72: fewer and rarer look-ups; no routes for an old salvo | As strict. A look-up that is never sent fails the drill, and routes may be missing only past the history's limits. |
| 02fb7f5: an entry is applied after 4 and 7 ms, not 5 and 8 | Stricter. |
| lateness by payload allows for a pause of the node within the same run | Looser, for a true reason: a run keeps only its worst lateness. A frame that is truly late just before such a pause, within 10 s of its source's step, passes. |
| 0f20d9b: `ten-larkspurs` draws a fifth of its sources from other regions, not nine tenths, and singles in all 30 rooms | A lighter load on the trunks between regions and on three rooms, but the one that the goal describes. Rates and limits are the same. Figures from before and after do not compare. |
| pruned plants: the test of a source node's rows is gone | As strict: every process now keeps every flow, and that is compared whole for a router and a node. |
| d0ea48b: a start within 1 s of a queue's end counts as behind it | Harmless: the marks that it excuses lie within the 10 s that any start has. |
| a cancelled take that fired explains a cut, ahead of a take renamed past it | As strict. A fault must have held up that cancel, and the take must show whole. |
| a node's start counts as the cut of every missed take that it shows | As strict: one that is shown only in part is `torn`. |
| `unasked` replaces `unnamed_cut`, `lost_change` or `false_live` where no late enough look-up was answered | The drill fails as before. Only the name differs, so `unasked` can be a real fault of the product, and needs looking into as much. |
| the crowded-host test no longer waits for the plant to play | The same three assertions. It now looks just before the media thread would raise its priority, so a fault in that step alone could slip by. It no longer shows that such a plant plays. |
| the query fuzzer takes a whole subscription | Wider. The parameters are inside it. |

## The sixth reading

Every listed change from 8404864 to d64f7ce, by a reader who had written none of them but the last table's. Each must be as strict as what it replaced, or be required by the promises.

### The judge's looser rules

| Change | Required? | What it also let by | Now |
|---|---|---|---|
| over 1% of frames unchecked or lost in a stall is inconclusive, not failed | Yes: a run that the host spoiled has an exit code of its own. | Nothing. It is never `passed`, the benchmarks keep it apart, and over half still fails. | Kept. |
| clock mutes are excused on a lopsided link, or a real one that states no asymmetry | Yes: P3 mutes what cannot be proved. | A link 1 us over its limit excused every mute for good, though the bounds still prove such a route. | **Tightened.** The route's links must hide over 8 us between them. `asymmetry-forgotten` passes. |
| the same, while a break keeps a clock fault from being measured again | Yes: doubt stands until a measurement clears it. | Judged from the manual's table only. | Kept. |
| a take that had cut may be put back, if a fault began within 500 ms | Yes: P2 withdraws a take that is not *known* to have cut. | The cancel could come any time later, when the fault was long over and the cut known. | **Tightened.** A fault must also have acted within 1.5 s before the cancel. |
| `protection_not_restored` waits five round trips after a change to a far plant | Yes: each plane really is out, and P4 forbids saying better. | A refused change counted too. | **Tightened**, with no test of its own. It still covers routes that the change did not move. |
| `failed` is no `not_live` after a failed take | Yes, by P4. | Any failure ever, so `failed` could outlast the next take. | **Tightened.** The judge still lets it outlast an acknowledgement; the independent check does not. |
| no `forgotten` or `not_live` once most disks were bad | Yes: P1 allows one bad disk, and such a registry must refuse. | Any status at all, for good. | **Tightened.** `stale`, `degraded` and `failed` are accused again. |
| real drills show as skipped on exit 3; `two_hosts.sh` accepts 3 and any share of late frames; `drills.real` has no limits on take time | CI may accept an inconclusive run. | The limits never bound those runs, and the simulated drill keeps them. A host that always stalls would skip for ever, in plain sight. | Kept. |

With all five tightened, the judge's 121 tests pass, and 1,497 of seeds 1 to 1,500. The other three (761, 887 and 1205) are long mutes that fail in the same way without them.

### The others, by reading

| Change | Verdict |
|---|---|
| the crowded host must play and switch once it has every CPU | Stricter. It does not show that one CPU carries it, and never did. |
| a step excuses 3 s, not 10; a restart's lost frames count as two runs; refusals need a cause | Stricter. |
| `salvo-order` expects `failed`, not `live`; a foreign stream's slip is one marked frame; a sheet is all or nothing; timecodes follow the wall clock | Required. Each is as exact as before. |
| an undo test waits 60 ms between its takes | Required: it had expected undo to air what never played. |
| a missed take's frame is after its node's start | Required: one from before is now `unknown`. The same three steps are asserted. |
| flags became states in the registry's tests | As strict, and in places more: `cut` where it was "not replaced". |
| the HTTP server's limit is filled by connections at work | Required, since idle ones are displaced. The same 503s. The second test sees the other address reach the handler, not its 200. |
| the clock rig also mutes where a testimony parts two clocks | Follows playout. The limits on mutes are the same. |
| sheets in Windows-1252 and UTF-16 are read; the browser's window is smaller; `Outlet`; an Announce's size | As strict or more. |
| a removed process stops later on far plants in simulation; one seed in six is a clock scenario; a drill's `active` may be one name | No assertion changed. Kept seeds are files. These were judged from their notes only. |
| the upgrade check lets an answer gain members | Required by the as-run record. Every old member must be equal. |

The `drills.search.<bug>` tests accept any failing seed, so they prove little while unsabotaged seeds below 1,000 fail.

### In the independent check

These were made by this reader, and **have had no second reading**.

| Change | Why |
|---|---|
| failures are acknowledged before `P4 recovers` | P4 keeps `failed` until then. `P4 failed` and `P4 cleared` check both sides. |
| `P4 history` accepts `resumed` and `unconfirmed` about a restart | The record no longer says `cut` without the node's word. |
| a cancel's 200 may list a `replaced` route | It never plays, which `P4 history` checks. |
| after a blip or joint step, one clock's essences are compared at the frame's start | As after a jump. These faults are new. |

## The seventh reading

Every listed change from d64f7ce to 891bf10, and the table above, by a reader who had written none of them. "By notes" means that the diff was not read.

### The independent check's four

All four are required. `P4 failed` and `P4 cleared` do hold both sides of an acknowledgement, `resumed` and `unconfirmed` are accepted only about a
restart, and a `replaced` route is held to the ring. Comparing at the frame's start lasts 3 s after a 30 us blip, which is longer than its clock can need. It was kept, since one clock cannot part its own essences.

### The judge's looser rules

| Change | Verdict |
|---|---|
| fc906e9: a delay's excuse lasts for the way from the fault to the destination | Required, and exact: the last delayed packet arrives no later. The delay must still exceed the route's slack. |
| 9920b55: a fault may excuse a straggler until its own frame is due | Required with mixed rates. The fault must still bear on that route. |
| `hidden()`: a level that was already on air need not be covered by the other take | Required: the ring is the same whichever take fired. It still needs another take that cut on that frame. |
| a plane that the plant file makes too late need not carry a route | Required by P6, which binds only `both`. **The judge asks the product's own `readiness`**, so one that is too gloomy would excuse frames. It would also show `single`, and the independent check demands `both` on its own plant. |
| no `protection_not_restored` with `cpus`, or near a stall of the host | Required by the order of shedding. With `cpus` it lasts the whole run, however many there are, so those drills do not show that a shed plane returns. A `squeeze` event has no such excuse. |
| drills with weather are not `strict` | They are new, and their limits bind. |
| a quorum is counted among the replicas of the moment | The same where they do not change. During a change it takes any of three majorities to be enough, so it accuses less only then. |

### The others

| Change | Verdict |
|---|---|
| `salvo-late` has calm salvos between its stalls, and longer stalls | Required for its bite, since the planner now learns. But it dropped the short and the rising stalls. **Tightened:** the old events are back as `salvo-late-rising`, which allows no split and no lost frame. They rename nothing now, so the 300 ms binds every salvo. |
| `recovery.py` waits for a killed replica to end, not to stop answering | Stricter: the same kill, and a surer condition. |
| the clock rig wakes on the product's beats, and halfway between | **Looser, and left.** The rig's timing changed after it muted, and halfway is what only a hurried route gets. Unhurried two-clock routes are now shown only by drills, and by the rig's plants with a stated tick. |
| a new rig in each round of the held-up replica's test; a far single take gets a head start | The same assertions; and more of them. No test now says that a near, small salvo gets none. |
| undo skips after a restart over two takes | Required by P1: the old guess could air what never played. The case with one take is asserted anew. |
| the log's search has more faults, five replicas and changes of voters | Stricter. |
| Larkspur's tick and worst transit; a longer link offset needs no restart | They follow the design, and are as exact. |
| admission's rule for the slower plane; runs in place of packets; the pin's beat and the brake; the chunk pool; a drawn load asks only what is in reach; the surge's rig; `replacing.py`'s dry run | By notes and the tests' names. Each replaces or goes with the code that it tested. |

### Made by this reader, with no second reading

| Change | Why |
|---|---|
| judge: a cancel sent within one salvo's round trip and 50 ms of the cut may be too late, if a fault follows within 500 ms, or if times do not bind | Five seeds were accused of `withdrawn_fired`. In 35003974, 35007103, 35015348 and 62420 the node died before it could report its cut. In 29194 starved replicas held up a cancel for 17 ms. P2 lets a take that is not known to have cut be withdrawn. No answer said that any was stopped: each was 409, with `unconfirmed` or `fired`. An answer that does say so is still accused, as is an earlier cancel, and a put-back with no fault in a strict run. |
| independent: a run of lost frames includes those skipped | The last black of a restart's long outage was counted as a short run. Skipped frames now count as lost too, which is stricter. |
| independent: two clocks that step as one are compared at the start of that frame | As one clock was. Both stepped 30 us in mid-frame, and the end of the audio was compared with the picture's start. |
| independent: an added destination whose first frames the reader missed is not judged, nor an undo to what it may have missed | They were accused for what nobody had seen. The report counts such destinations. |
| independent: a take that was `replaced` satisfies a lock's word that its whole salvo is cancelled | It never plays, and a cut is still accused. |

## The eighth reading

The five changes in the table above, and three more, up to 24deb2c5. The reader was a model that had written none of them. It read the diffs, ran nothing and
changed no code, so the seeds and failures that prompted the changes are taken from their notes. All eight are kept. Those in bold should be narrowed or tested.

| Change | Verdict |
|---|---|
| judge: a last-moment cancel may be too late | Looser, and required by P2. An answer that says the take was stopped is still accused. **Wider than needed:** the window lies on both sides of the cut and grows with the salvo's own answer time, up to 550 ms. In a run that is not strict (any real one, or one with weather or `cpus`) it needs no fault, so a needless put-back passes there. The new test covers only the strict case. |
| independent: a run of lost frames includes those skipped | Required: the end of an outage is no short loss. Stricter for skipped frames. It no longer counts a run that the reader partly missed, or one at either end of the record. |
| independent: two clocks that step as one are compared at the frame's start | Required: true time itself moves within that frame. The limit is the same, every clock must be a target of one fault, and only runs of one or two frames at the step qualify. |
| independent: an added destination whose first frames were missed is not judged, nor an undo to what was missed | Looser. It is right not to accuse from unread frames, but **both excuses are wider than needed.** A gap in any ring while the destination starts excuses a wrong first picture, and then none of its frames is judged for the whole run; the report counts these. A gap at any time in a destination's ring, even after the undo, excuses an undo to a source never seen, unless what played before is known; these are not counted. |
| independent: a `replaced` take satisfies a lock's cancel | Required: it never plays, and a cut or `fired` is still accused. The code also allows it where the lock names only its own take, which the note does not say. |
| `nmos_registry.EndToEnd.Receivers` resends its 45,000-route salvo | Allowed by P1: a 504 is no verdict, and the id is the same. The assertions are unchanged, and one override must still be all there is. It no longer shows that the first try is answered, and it resends after any 5xx, not only 504. |
| `rings.py` reads an added ring from its start | Stricter: frames that were passed over are now judged, and overwritten slots are marked unread. That mark on a first run also opens the undo excuse above for that destination. |
| `plane_loss_test.cpp` asks by source node, not by flow | The four assertions and their times are the same, but 1 and 2 now name other nodes. "It has come whole all the while" thus holds only for another node's flow. That is more cautious about `both`, as P6 allows. **The new behaviour has no unit test:** nothing asks about the lossy node itself, or sets `silent_at`. |

## The ninth reading

What changed in `lab/judge` and `tests` after 47a01bc2, by a model that had written none of it. It read the diffs, and ran none of these tests.

The points in bold above are dealt with. The judge's window for a late cancel is narrower (47ad0404), both excuses for unread frames are narrower (below), and `plane_trust_test.cpp` tests a lossy node and silence.

| Change | Verdict |
|---|---|
| 647bece3, judge: a take that a withdrawn one displaced on its frame does not split its salvo | Looser, and required: P2 lets a held-up withdrawal fire, and the later entry wins the frame. All its levels must be covered, on the same frame. **It asks only that the other may have fired, and not that it did.** |
| 47ad0404, judge: needs, late cancels, acknowledgements, full CPUs | Stricter in each. A plane is excused only if the judge's own bound agrees with the product's. |
| adebc157, judge: on full CPUs, while frames are lost, a refusal is `unproven` and an uncut take is `still_waiting` | Neither passes: one makes the run inconclusive, and the other fails it. **Full CPUs are now noted in any real run**, so one that uses over two thirds of them need never show that a shed plane returns. |
| adebc157: a planted bug must be found by its own kind of violation | Stricter. |
| 39c55dbc, judge: a take of an all-or-nothing salvo may fire and be put back because another of its takes missed | Looser, and it follows the new design. It needs a cancel or lock, and a fault that bears on the other take. An answer that says it was stopped is still accused. `stopped_in_part` and `false_stop` are new. |
| 39c55dbc and 9d85ce23, judge: the source of an undo that never played is taken from the record | Looser, and required, since no output shows it. It must still be a source that the ring had. |
| 334417c7: `plane_trust_test.cpp` replaces `plane_loss_test.cpp` | Stricter. Each old assertion has its like. |
| 1f5ed9d8: tests with a mock kernel name no time daemon; an announce is 4 bytes longer | They follow the design, and are as exact. The test with a real chronyd is skipped where there is none. |
| 0cb29d0a, simulator: a killed replica loses no hint that it sent before a message that another replica gets | **Looser.** It is right for a killed process, since the runtime writes in that order. It also spares a power loss, where bytes in a socket need not have left. The manual now says that a salvo may split then, and no test shows it. On real processes, three runs of `--only interrupt` split nothing. |
| 0cb29d0a: `ColdSalvo` holds up a follower's request with its hints | It follows the new order. The assertions are the same. |
| 0c41720f: bit rates, and the capacity in admission's test | They follow the design, and are as exact. |
| 4e6a04c8: a proposal larger than an entry is no longer refused | It goes with the limit. Two new tests show that it applies whole or not at all. |
| 2e78609d, judge: a miss is excused if a node that played its flow has just died | Looser, and required: the planner cannot know yet. **Wider than needed**, since it holds even where another node nearby still plays that flow, or the dead one was far away. |
| 36dac6cb: the clock rig passes each stamp through the routers' gates | It follows the design, and no assertion is dropped. The word crosses the rig in no time, so only drills show that it is timely. |
| 7e650fb3, judge: a take may be refused because its node "cannot keep up" | A new cause, which the order of shedding allows. That destination must have lost a frame within 6 s, and a forced take is not covered. |
| 67daf3f1: `swamped-node` is rewritten | **Looser, and not required.** It no longer limits what is lost away from the slow node, and the refused node's losses come from an injected delay. Its author was asked to restore both. |

### Made by this reader, in the independent check

[The findings](independent-findings.md) give the evidence. The forgeries are all still caught. **These have had no second reading**, unless one follows the table.

| Change | Why |
|---|---|
| looser: a take whose frame was not read is not missing if a later take that was cancelled and `fired` is on air when reading resumes | Nobody saw it. What follows must still be in order, and settle. |
| looser: where takes of one source fit one cut, it is credited to one that stands | The ring cannot tell them apart. If none stands, the cut is still accused. |
| looser: a look-up that waited 1 s and got the web server's 503 is not counted as shed | It is a documented limit. One that is refused sooner is still accused. |
| looser: a take that its node missed just before it died must play when the node starts again, and not on its frame | Only if the history says `resumed` or `unconfirmed`, and the node did die then. The as-run line is still held to the ring. |
| looser: a rescheduled take may skip a level that a later take has set to the source already playing | The manual says that it skips such levels. That take must stand, be due by then, and match the ring. |
| a drawn link offset is lengthened until `fabric check` admits its first route | The check's own format had made the plant invalid. |
| looser: a fault may have acted until every process had been told of it | The record was false where that came after its planned end. |
| looser: for 3 s after a site's routers step on both planes, one clock's essences there are compared at the frame's start | That clock may turn with its parents. The limit is the same, and two-clock routes get no such leave. |
| the last look-ups are asked again after 503, 504 or no answer, for a minute | P1 says to. The answer is held to the same statement, and a history that went unanswered used to pass unseen. |
| stricter: only an added destination's own unread frames excuse its first picture, and the rest of its run is judged | The eighth reading asked for it. |
| stricter: an undo is excused only if a take of that source was named for an unread frame before it | The same. |
| stricter: unread frames excuse `live` only within its 3 s; a new route on a lossy plane is not spared; a lock binds from when a take met it | |

A second model read `index_of_start` and `is_covered_unread`, and the other rows by their notes. All are kept. `index_of_start` is required, since a take that missed has no frame
until its node returns. It takes the first restart after the frame, however late, so it rests on `died_about` to tie that restart to the take.

## The tenth reading

| Change | Verdict |
|---|---|
| 38043592, judge: a cut is not credited to a take that is on record as having missed its frame, if another that kept the frame shows whole | As strict. The cut still needs a take that names it, and the one that missed must still cut on its own frame. Read by a model that did not write it. |

These were made by that reader, and have had no second reading.

| Change | Why |
|---|---|
| looser: a plant has filled its CPUs at 45% of them, not two thirds | One that has shed a plane settles at 57% to 66% of all but one, or a sixth lower without real-time priority, and then rightly shows `single`. |
| looser: a cancel that was under way at the cut may be too late if a fault lay on a shortest way of control | In seed 93001220, 68% loss held one up for 237 ms, and the answer was true. Control keeps to the shortest way even when that is lossy. The same already excuses a split. |
| stricter: with `cpus`, a drill waits 15 s for the launch, not 60 | A plant on too few CPUs may never be all live at once, and the run seemed to hang. |
| `swamped-node` gets its losses from a delay; `starved-node` is its first form | That form failed at first because the node's links timed out, which is mended. Both have the limits on other nodes. |
| a node writes 34 ms ahead of stalls of 30 | It follows the design. |

## The eleventh reading

The seven looser changes to the independent check that the ninth reader made, by a model that had written none of them. It read the diffs against the promises, and ran no plant.

| Change | Verdict |
|---|---|
| a take whose frame was not read, under a cancelled take that fired | Required. Its own frame must be unread, and the other take must be later and on air. `P2 settles` still holds the end. |
| a cut that fits several takes of one source | Required: the ring is the same whichever fired. If a cancelled one did fire as well, nothing that played differs. |
| a look-up that waited 1 s for its 503 | Required by the manual's limit. Only a GET with no outcome is spared, so no change is. |
| a take that its node missed just before it died | Required, but **wider than needed, and tightened.** A take within 1 s of a node's start could be held to a restart minutes later. The output must now stop within 7 s of the take's frame, which is the longest that `died_about` allows. |
| a rescheduled take skips a level that was retaken unseen | Required by P2's order. The code does not ask that it was rescheduled, but the later take must be due by the cut, which no take on its first frame can meet. |
| a fault acts until every process was told | It corrects the record. Only `latest` grows, and only to a time that was measured. |
| one clock's essences after its site's routers step | As strict as after that clock's own step: the limit is one sample, and two-clock routes are not spared. It rests on names that begin with the site, so elsewhere it excuses nothing. |

## The twelfth reading

What had no second reading between 47a01bc2 and d3f7d5fe, by a model that had written none of it. It read the diffs against the promises, and changed none of these tests.

### Too wide

| Change | Verdict |
|---|---|
| ab62b7b2, judge: a plant has filled its CPUs at 45% of them | **Too wide.** The mark follows the product's own, and has moved with it from two thirds. It is an average over the run, and excuses `protection_not_restored` for the whole run, whether or not anything was late. So a real plant that leaves half its CPUs idle may show `single` for good and pass, though the design says that trouble's effects end with it. No frame is excused, and a false `both` is still accused. It should ask for load in the 5 s before the answer. Until then, simulated drills, lightly loaded real ones and the independent check's `--cpus` are what show that a plane returns. |
| 66d78d38, judge: a fault on a shortest way of control excuses a last-moment cancel | Required by P2, since loss can hold a cancel up. An answer that says "stopped" is still accused, and the new test holds the time and the place. **Wider than needed:** the way from any replica counts, and between any two, not only those that this cancel used. |
| 537d512f, independent: on a drawn plant, a refusal that names the link offset is not judged | Some leave is required, as the check cannot work out a drawn path. **Wider than needed:** a registry that refused every such take for that cause would pass, with a count in the report. Runs on its fixed plant still judge it. |
| first-show.md sends its salvo until it is accepted | Right for a user, as a refused sheet switches nothing. The test still wants just three `cut` lines, so a second cut would fail it. **Wider than needed as a test:** it no longer shows that a salvo is accepted once its dry run was, and a needless refusal is hidden for up to 120 s. For a user, a misspelt name now repeats its error until interrupted. |

### As strict, or required

| Change | Verdict |
|---|---|
| `swamped-node` and `starved-node` | Together as strict as the first form: both limit losses away from the slow node to none. `starved-node` passes only between about 0.017 and 0.021 CPUs, by its author's notes, so it shows one point and no range. |
| with `cpus`, a drill waits 15 s for the launch | No assertion changed. Judging begins sooner. |
| b0e6320b: only a dead node of the same site excuses a miss | Stricter, as the ninth reading asked. |
| the judge reads rings every 10 ms, not 4 | It still looks at them every 0.7 ms, and that is what times a frame. |
| `PlaneTrust`: a new flow bears the doubt only of flows that share a link or its source's node | Required by "trouble stays small", and P6 holds: a leg over unknown links must prove itself, and doubt of a link outlasts its witness. Both are tested. |
| 946b91db: after a source's 5 s silence a plane is trusted in 200 ms, not 1 s | Looser, and allowed: the silence was no evidence against the plane, and it must prove itself as a new leg does. Both sides are still asserted. |
| the PTP test listens for 1.1 s, and a Sync is 282 bytes; the stamp's wrap follows its bits | As exact. Every kind of message must still be heard and decoded. |
| the clock rig suspects only links on the way | It follows playout, and the limits on true misalignment are the same. |
| the planted bug `clock-follows-steps` turns off three defences | Required for it to bite. It shows that the drill catches the fault, and no longer that each defence is needed. |
| the host-clock tests ask no daemon | Required: they test a mock kernel, and a real daemon on the host would change the answer. |
| a queue must grow to count as congestion; a node writes 34 ms ahead; a rush ends in 300 ms at 10,000 a second, and a flood in 2 s | They follow the design, and are as exact. A standing queue that arrives whole is now taken for a longer path. |
| the strain gauge's shares | They were moved with the product's marks, three times. They pin the mechanism, and are no evidence that the marks are right. |
| independent: a missed take is tied only to a restart within 7 s; blips of 3 ms; a router lost as clocks step | Stricter. |

## From the last searches

The twelfth reader read these afterwards, and its verdicts follow the table.

| Change | Why |
|---|---|
| looser: a take is displaced by a withdrawn one that was sent at about the same time, if the ring shows that one cutting on the frame | In seed 602136 the second salvo left 0.4 ms before the first was answered, so the judge could not order them. P2 lets a withdrawn take fire and be put back. It must still cover every level, and a fault must still explain its firing. |
| looser: a logged refusal may have been decided at any time since its salvo was first sent | That was meant already. In seed 120093903 a resend was answered before the first attempt, which a lock had rightly refused. P1 says that a resend gets the first outcome. |
| looser: an undo of a take that was renamed past it may cut to what played before that take's first frame | In seed 121050020 the judge expected a source that first played a second after the undo. The same already held for a take that never played. |
| looser: for a level that an undo never played, the record says which of the possible sources it was to cut to | That held already for an undo that played no level. In seed 121067986 the judge took a later take's picture for the undo's. The source must still be one that the ring showed before. |

All four are required. The first asks that the ring show the other take on that frame, and the second widens only the refusals that were logged.
The last two still want a source that the ring had. **The third is wider than needed:** an undo may name any source that played between the two frames of the renamed take.

### Made by the twelfth reader

| Change | Why |
|---|---|
| looser, independent: `from` may be `(unknown)` for a cut within one link offset and a frame of a restarted node's first routes | Since 7c55da05 such a node names no source there if an earlier run may have fired a withdrawn take, because its own first media need not have come. In two records it had come a frame before the cut, so **the node could have known, and the line says less than the truth.** It says nothing false: `to` and the frame are still held to the ring, and a wrong name is still accused. The better mend is for the node to note which levels it has played. |

It has had a second reading, and is kept: the window is tied to a restart and to a ring that showed nothing just before, and it allows only `(unknown)`.

## The thirteenth reading

Changes between f81a84a and df7b3521 to tests and checkers that 0.5.0 had, by a model that had written none of it. It read the diffs against 0.5.0's promises, ran nothing, and changed none of them.

### Too wide

| Change | Verdict |
|---|---|
| judge: a take may be refused because a process "has not taken up the last change" | The refusal is new, so some leave is required. **Wider than needed:** any `apply` in the run excuses it, at any time and for any node. A registry that refused for good after one change would pass this check. It should ask for a recent change, or a fault on that process. |
| judge: a saved salvo may pass a lock | Required where it changes nothing. **Wider than needed:** the judge does not ask that. It accuses only a cut under a lock that was surely on from the sending, so a lock that races the firing is not held against a cut long afterwards. Nor is a wrong acceptance accused if the take never fires. Other salvos are judged as before. |

Both were then narrowed, by the model that led the fixes. The refusal needs a change in the last few seconds, or a fault since one. A saved salvo passes a
lock only if it may restate what plays. The test of output that cannot be written now uses a file opened for reading, in place of a full device, with the same
assertion. The next reading covers these three.

### The promise changed with the test

| Change | Verdict |
|---|---|
| judge and linearizer: takes on one frame go by their salvos' instants, if either is scheduled | As exact, since one order is still demanded. 0.5.0 said that the later entry wins. The two differ only where different house frames fall on one frame of a destination. |
| `SavedSalvo.GoesOnWithoutADestination...`: a later lock leaves a saved take that changes nothing | 0.5.0 said both that a lock cancels every take and that a saved salvo passes one that it would not change. The second now wins. The test also shows that the take does not cut through after an override. |
| an undo no longer passes over a cancelled salvo | As exact. The older salvo can still be undone by name. |

### As strict, required or stricter

| Change | Verdict |
|---|---|
| `OneLateWakeUpIsNoLossOfProtection`: wake-ups are 10 s apart | Looser, and allowed: `both` must mean that either plane would do. The old workload is kept in a new test, which wants `single` from the fourth, and `both` again within 4 s. No spacing between 0.7 and 10 s is tested. |
| judge: a lock may withdraw part of a saved all-or-nothing salvo | Required, and only if that part may restate what plays. A cancel is not spared. |
| judge: late cancels, displaced takes, undos of unplayed takes; four new accusations | Stricter. |
| independent: the excuses for `(unknown)` after a restart, and for a clock that follows its routers, are gone | Stricter. |
| `FastPictures` stalls the page for 50 ms at each reading | No assertion changed. It varies which frames are seen. |
| a sheet exports ` =1` with a closing apostrophe too | Required for names with spaces at their ends to come back. It is still no formula, and the round trip is tested. |
| the as-run test reads 200 lines, not 2 | As exact on both lines, and it now says which one a limit of 1 keeps. |
| two hints, not one; damage is reported until mended; data in a packet for each field; PTP sizes | They follow the fixes, and are as exact. |
| a span of two passes stands for one of two clocks; a backup's stray setting is another one; `Box.patches` leaves out GETs | As strict. |
| the theme `running-order` is not linearized | It is new. Seeds under 500,000,000 keep their themes. |

## The fourteenth reading

Changes to existing tests and checkers since df7b3521, by a model that had written none of it. It read the diffs against 0.5.0's promises, ran nothing, and changed none of them.

| Change | Verdict |
|---|---|
| judge: "has not taken up the last change" needs a recent change, or a recent fault | Stricter on the whole: a sound plant can no longer refuse for good. **Still wider than needed:** the fault may be of any kind and on any process, and the change may come after the fault, or even after the refusal. Also new: on a stalled or unwatched host the refusal counts as unproven, though the run has no change at all. It should ask for a change before the refusal in both cases. |
| judge: a saved salvo passes a lock only if it may restate what plays | Stricter. Any other is judged like an ordinary salvo. `may_restate` was moved, and not changed. |
| output that cannot be written goes to a file opened for reading | As strict. The write still fails, with another error, and the exit status must still be 1. |
| `Creep.KnownIssueAlikeBothWaysMutes` is now an expected failure | Looser, and required: its fix played misaligned audio as `proven`, and two new tests guard against that. 0.5.0 said that a change alike both ways costs nothing, so that promise is now narrower, and the documents say so. An expected failure would also hide a leak. A passing test checks the same creep for leaks at 100 ms a step, but not at 500. |
| the set-up of a late request, a put-back at a dead node, and two labels is now in shared functions | As strict, with the same assertions. The late request's test now delays only what the dying process sends, which is the request that it is about. |

The rest are additions.

## The fifteenth reading

Changes to existing tests, drills, checkers, models and rigs from 20790b3c to 95413901, by a model that had written none of it.

### Too wide, and narrowed

The reader made these changes, and they have had no second reading.

| Change | Verdict |
|---|---|
| judge: a request may be refused as "held up for too long" | Required: the cause was unknown to the judge. It asked only that the answer took 2.5 s, so a sound replica that sat on a request passed. It now also needs a fault that may hold the registry up, or a flood. On a stalled host it counts as unproven. |
| independent: `cancel cut_off` allows a 504 if a replica was away since the frame | Required, since that replica may have shown the cut. The route could be in any state, even `cancelled` without `unconfirmed`. It must now be `accepted`. |
| independent: `lock rejects` left out every saved salvo | Only one that changes nothing may pass a lock. It now leaves out only a take that may restate. |
| `FullLinks.ASalvoCutsWholeThoughTheNextFillsItsLink` is no longer an expected failure | It asserts more, but all 12 variants have one more route and a third salvo. The first workload is back as a test of its own, and passes. |

### Looser, and kept

| Change | Verdict |
|---|---|
| judge, `lost_change`: a slow disk counts until its last slow write can have ended | The judge was wrong: a take may end `replaced` by a later one, and nothing could be committed meanwhile. Later takes must still claim every level. One follower's slow disk is enough, as it already was while the fault lasted. Seed 600017372 passes by this, and by no change to the product. |
| judge: `replaced_late` in place of `lost_change` on a starved host | Only the name changes. The drill still fails. |
| judge: full CPUs are taken by the half second, at 57% | Stricter in time, but **not stricter in every run**: one busy half second now counts where the run's mean did not. Without real-time priority the mark is 47.5% of the CPUs for media. That is how the plant counts, so it may rightly shed then. |
| independent: `lock cancels` and `lock withdraws` leave out a saved take that may restate | Required. **Wider than needed:** any earlier take of the same sources will do, however long ago it was replaced. It should be one that may still have been playing or waiting. `lock holds` still accuses a cut from 1 s into the lock. |
| independent: `P6 lossy` spares the room of an added router that was not told of the fault | Required: that room has a sound path. It is tied to the plane, the room, the router's life and that fault. |
| independent: `P2 cancel` leaves out stalled disks; the last reads wait up to 3 s for the latest cuts | The first is a new fault, treated as slow disks were. No promise says how soon a cut is on record, and the log is now also read during the run. |
| the upgrade check has a smaller plant, and waits 60 s for `live`, not 20 | The same statements, and none is about time. The stored folders hold no waiting take, so **CI does not check a scheduled salvo across an upgrade.** A run against an earlier program does. |
| the lab starts restarted processes and successors on the plant's CPUs | Easier, and right: they had inherited the lab's spare CPUs, which no operator's would. A drill's own limit on CPUs still binds them. |
| `Legs.TheSecondNeverPlaysAnotherSender...`: the other sender's sound differs | The same assertions. Sound that is equal sample for sample is now taken for one sender's. |
| `FailingBack`: a mock registry answers 404 to a node that it has not been sent | The old mock claimed to know the node. Registries that share a store have a test of their own. |

### As strict, or stricter

| Change | Verdict |
|---|---|
| `LateRequests` waits 3 s first, and two expected failures are plain tests | Stricter: each wants `accepted`. Without the wait, the rule for a process that has just started could hide the cases. |
| `noise-on-a-long-link` has seed 3, not 2 | Changed while it was an expected failure, because 2 had come to pass. The reader ran seed 2, which passes too. |
| seed 600019661 is a plain drill | It passes by chance, and **shows no fix.** Seed 610047317 is the expected failure for that bug. |
| ten other drills left `known/` | Their events, seeds and limits are unchanged, and they must now pass. |
| other expected failures became plain tests, in `Breakaway`, `OnRecord`, `LeaderCutOff`, `SavedSalvo`, `FullLinks`, `Draining`, `Orders` and the NMOS node | The same assertions, or more exact ones. |
| judge: "has not taken up the last change"; independent: refusals for link offset | Stricter. The first is narrowed as the fourteenth reading asked. |
| the model of a take: `unknown` cannot become `accepted` | Stricter. |
| three new themes | Seeds under 1,000,000,000 keep theirs. The independent check's seeds draw other faults than before. |
| `FractionalRate` waits for its salvo's line; `Draining` wakes the replica before it registers a device; helpers take more arguments | No assertion changed. |

The judge's excuse for `live_while_losing` did not change in this span. The rest are additions.

## The sixteenth reading

Changes to existing tests, drills and checkers from 95413901 up to 4b3c0d75, by a model that had written none of it. It built nothing, and changed none of them.

### Looser

| Change | Verdict |
|---|---|
| `noise-on-a-long-link` has seed 2 again, and seed 3 is the expected failure `late-pair-on-a-long-link` | **The old test was right:** audio is muted where alignment can be proved. Its fix let blips play misaligned, and was partly taken out. Seed 3 keeps its plant, events and length, and the README lists the bug. Two of six runs mute, so seed 2's pass does not show that noise costs nothing. |
| `seed-810008465` is an expected failure | **The old test was right here too.** Its fix played misaligned sound and was taken out, and `ends-restart-outer-first` guards against its return. The seed and events are unchanged, and the README lists the bug. |
| `Order.AnUndoAtADeadNodeHoldsUpNoLock` first sends an unlock | It asserts more, but the lock is now sent and timed after that unlock. So it may end up to 50 ms longer after the undo than before. No promise names that time. |
| `Calls`: the mock device says when it was activated | The same assertions, on an easier input. The old mock was wrong: an IS-05 receiver gives that time, and without it an earlier take looks like this one. A new test covers an earlier time. |

Any violation satisfies an expected failure, so the first two would now hide misaligned sound in those runs.

### As strict, or stricter

| Change | Verdict |
|---|---|
| judge: "held up for too long" | Stricter. It still needs the 2.5 s, on a stalled host too. Its test keeps both limits, and adds the case with no fault. |
| independent: `cancel cut_off` and `lock rejects` | Stricter: each excuses a part of what it did. The trial that fires a saved salvo under a lock first takes the same route, so it is not accused. `may_restate` is still as wide as the fifteenth reading says. |
| `Order.AFireThatMustBeReadAgainKeepsItsPlace`: the later take is another user's | Stricter, since the new rule for one user's requests would pass the old case by itself. That rule has its own test. |
| `FullLinks.RoutesFitWhicheverDeadRouterComesBackFirst` has 16 more routers | As strict. They lie on no route, and the limit is still 250 packets. |
| `true_answers.py` also looks up an unknown id past a frozen replica | Stricter. |
| `DataSender` takes an SSRC; `LostHints` shares its plant; a comment moved | No assertion changed. |

The rest are additions.

**Failing now and then.** None looks likely to on a quiet machine. The changed drills are simulated with fixed seeds. Two changes run real processes against a time limit. The look-up waits about 2.5 s, of which
one try allows 4 s, and it passed 16 runs of 16 on a busy machine. `nmos_node.HalfTold` waits about 25 s of its 60, and passed both of two runs. Either node may reach its first registry first, and both have senders.

## Seventeenth reading

A model that had written none of it read the changes from 4b3c0d75 to 571e1153, and ran nothing.

| Change | Verdict |
|---|---|
| Two tests of `Data` became expected failures, with their bodies unchanged | Looser. Both tests were right, and their fixes were taken out. The README lists them. No test guards against the two faults that those fixes made. |
| `RouterDrain.DoesNotOvertakeTheUndrainThatFollowsIt` undrains earlier, and pauses the replica | Stricter. |

## Eighteenth reading

Changes to existing tests, drills, checkers, models and rigs from 8e2a9ee0 to 25688a57, by a model that had written none of them.

### Lost a case, and has it back

The reader made these changes, and they have had no second reading.

| Change | Verdict |
|---|---|
| the model of a take: a restarted node starts on a closing take that is overdue | The assertions are the same. But the model's node always started on one that was due before its stop. The real one does so only if it was due before the leader started, or is known to have aired. The model now tries both ways. It passes, and each of its four switches still fails it. |
| `HiddenDelay.ShowsIfItBeginsWhileALinkIsFirstMeasured` restarts the core routers too | Needed to reach a first measurement, but the old case still passes. The test now runs both. |

### Looser, and kept

| Change | Verdict |
|---|---|
| judge: a restarted node may wait for three writes of a slow disk, once most replicas have gone down | The judge was wrong: without a quorum no routes are promised, and after such a restart all replicas must vote. Without the excuse, seeds 1100041695 and 1100095578 lose frames until 6.79 s and 7.62 s, about 0.12 s after the slow writes end. Those seeds need only one write. In six drills with disks that stayed slow, one needed two, four needed three, and one more than that (see below). So three is not too many. |
| judge: a put-back may wait for a slow disk's last write | The judge was wrong: a put-back must be committed. Without the excuse, seed 1100094206 is accused at 9.45 s. Its followers restarted at 4.8 s on disks that took 4.4 s a write. One follower's slow disk is enough, as it already was while the fault lasted. The unit test holds the limit to within 200 ms. |
| `Studio::play` drops sound whose cohort is out of step with the picture's | The real output marks such sound, as P3 allows. So `Spare.TwoThatAreTakenTogetherAtOnce...` may pass by marking, but it must also recover. The rig has its own copy of the rule, and `Pairs` checks the real one. |
| `Studio::play` does not look for torn pictures in a studio that paints their tops | Only two new tests paint them. |

The three seeds pass by these excuses, and **show no fix** to the product.

**A lead, not traced.** Take the plant of seed 1100041695 with seed 1. Make `reg3`'s disk 5 s slower from 0.4 s on, cut every replica's power at 1 s for 500 ms, and `out2`'s at 1.2 s
for 100 ms. That node has no routes until about 35 s, which is nearly seven writes, and the judge fails the drill. With 2 s it is about 18.5 s. Seed 2 passes both. No test holds this case.

### As strict, or stricter

| Change | Verdict |
|---|---|
| judge: where times do not bind, a cancel near the cut needs a hold-up that was seen | Stricter: it needed none. On real processes any thread's wait for a CPU counts, whichever process it is in. Runs on several hosts are excused as before. |
| independent: `may_restate` | Stricter, as the fifteenth reading asked: a take that was replaced or called off no longer counts. It is wider in one way, since each level may come from another take. Such a salvo changes nothing, so it may pass a lock. |
| `seed-610073669` gave way to `noise-in-both-planes` | The old seed now passes by chance. The new one has the same plant, and fails with a frame muted with no fault. |
| the simulator and the rigs prune plants; the clock rig wakes once a beat | Closer to real processes, with the same limits. Only Larkspur's test still wakes twice a beat too. |
| `hand_over.py` moves the anchor file by 1 s before the restart | Stricter: the same assertions, on a harder input. |
| 13 drills left `known/` | Their events, seeds and limits are unchanged, and they must now pass. |
| expected failures became plain tests in `FullLinks`, `LostHints`, `Order`, `Legs`, `Spare`, `CalledOff`, `GroupsOfTwoNodes` and `Pairs` | The same assertions or more, most on more cases. `CalledOff` now waits for the history, and then asks more of it. |
| a new theme | Seeds under 2,000,000,000 keep theirs. |
| swap tests moved to their own file; shared helpers; a renamed known issue in `Pairs` | No assertion changed. |

The rest are additions. The reader ran the nine new drills in `known/`, and each fails as its comment says. It did not run the other new expected failures.

## Nineteenth reading

A model that had written none of it read the changes from 25688a57 to 1e0f9067, and ran nothing. `take.pml` and `HiddenDelay.ShowsIfItBegins*` are stricter, and nothing is looser.
A change of timing could make `restart-beside-a-slow-disk` pass.

## Twentieth reading

Changes to existing tests, drills and test helpers from d46ecbc9 to 9bf7bb7a, by a model that had written none of them. It ran nothing, and changed none of them.
No judge, checker or model changed.

### Looser

| Change | Verdict |
|---|---|
| `Crowd` counts the takes that are answered while a large node leaves, and no longer times them | **Not as strict.** Every take had to be answered within 40 ms. Now nine answers are enough for 40,000 receivers, and one will do if a slow host registered under 5,000. So a take may wait for seconds, and nothing shows that the old limit is met. No test holds the 128 resources of one entry either: `Orders.ALargeNodeGoesBitByBit*` sets its own 10. The old limit could not hold on a busy host, but a count near the number of entries could. |
| `MissedChange`: an empty host with all the replicas waits for its replica to confirm and then sleeps 2 s, where it waited for `edition.since` | Needed, since with the fix that file is not written then. It asserts more. But if the host has not asked within the 2 s, it could pass without the fix. |

### As strict, or stricter

| Change | Verdict |
|---|---|
| `Orders.HoldUpATakeOnlyIfTheDeviceMayHaveThem` marks its twelve orders as scheduled | The same assertion. Real cues have that mark. An order without it now holds up later takes on purpose, and a new test says so. |
| `test_a_stopped_salvo_leaves_an_earlier_take_on_its_frame` | Stricter: it checked the first PATCH. It now waits for the stopped take to end, and allows no other. |
| `test_known_issue_a_spares_flow_is_called_bt709` is gone | `SpareColour` asserts the same of the flow, on three colours, at the node and every replica. |
| the gateway test of `TwoCables` asks the kernel which cables are out | Stricter: it was told. It has five cases for one, and `two_networks.py` adds one on real processes. |
| `FailingBack` waits for a version other than the first, not other than `0:0` | As strict. The first is no longer zero, so the old wait would end at once. |
| `SetBack.ADestinationsVersionGrowsWithEachCut` reads its first version later | Changed so that it fails without its fix. |
| five drills left `known/`, and two more came and left within this span | Their events, seeds and limits are unchanged, and they must now pass. |
| expected failures became plain tests in `Credentials`, `PowerCut`, `SharedSound`, `Legs`, `SavedSalvo`, `PartlyCutOff`, `SetBack`, `ForcedRecovery`, `Claims`, `Failover` and `Waiting` | The same assertions or more. |
| `Keeping.take` gives each take a new id; `register` expects 200 when it is given an id; `SpareStreams` has one more destination; `Sheet` and `Load` have more cases; shared helpers | No assertion was lost. |

The rest are additions.

### New tests that may fail on a busy host

| Test | Why |
|---|---|
| `test_a_lasting_500_*` and `test_a_lasting_503_*` in `takes_end_to_end.py` | A take is handed over 1 s before its frame. A refusal must last 500 ms, and a stop needs 100 ms. So a stall of about 0.4 s lets the salvo cut. |
| the other tests there in which a refusal stops a salvo | They have the same second, with 0.6 to 0.9 s to spare. |
| `test_known_issue_one_that_has_a_node_too_never_joins` | If its host has not asked within the 2 s sleep, it may join, and an unexpected success fails the suite. It could wait for `edition.since`. |
| `test_what_is_staged_outlasts_a_restore_*` and `test_what_an_activation_replaced_*` in `Claims` | They try `backup`, `restore`, `lock` and `unlock` once each, where others try again after a refusal. |
| `Following` and `NextDevice` | Some waits send no heartbeat, and a lease is 12 s. One test must also end within 28 s. Both need a long stall. |

Every new test asserts something, but two can pass without reaching their case. `SlowDisks` asserts nothing of the device unless its take ends `cancelled`, and `LateActivation` accepts "too late".

### The README's known issues

Every line names an expected failure that exists, and every expected failure has a line. One line does not describe its test:
`seed-2400115289` is listed as a venue's step and a second's delay, but it is a short reroute with no step, and `both` comes back 5.4 s later.

## Twenty-first reading

Changes to existing tests, checkers and test helpers from 9bf7bb7a to 6c2a7a9e, by a model that had written none of them. It changed none of them, and ran no test.
It replayed one saved record through the independent check. The authors made the cures named here, and the reader then read those too. No judge or model changed.

### Looser, and kept

| Change | Verdict |
|---|---|
| independent: the shortest blip is 8 ms, and was 3.3 ms | **Looser than the promise.** The old check was wrong, since nothing was promised under 4 ms. But its opening blips one source, for which `docs/clocks.md` promises 4 ms, as it did at f81a84a and d46ecbc9. Asked to use 4 ms there, the authors found that [10 of 2,100 such blips played misaligned](unsteady-host-tests.md) on real processes. So 8 ms steps round an open bug, and **shows no fix**. `source-blips-briefly` holds the 4 ms in simulation alone. |
| independent: `lock withdraws` excuses a take at a dead node that cuts on its first frame | The check was wrong. In the failed run a lock followed a take by 67 ms, the node was back 0.7 s before the frame, and the reply said that the take still cuts. At both of those commits the manual said that such a lock keeps the take. As first written, the excuse also covered a replaced take, which is [a bug that this rule once found](bugs/lock-leaves-take-accepted.md). It now needs the reply's word and the cut. |
| `nmos_node.Streams`: one of up to ten immediate activations must start on its frame, where each had to | **Looser.** The old test was right, and a stalled disk breaks it: `LateSender` is the expected failure. `docs/nmos-node.md` was weakened to match. At first no immediate activation had to be on time. A scheduled one must now be exact too. |
| `test_a_lasting_500_*` and `test_a_lasting_503_*` make a round again after a change of leader, and once after a pause of over 60 ms | **Looser.** The old tests were right about a change of leader: `NewLeader` is the expected failure. At first any pause allowed another round, for 60 s. A fault that spoils only some rounds may still get a second try on a busy host. |
| `console.Log` looks the frame up after the cut, and works out the timecode | The test was wrong, since a take that misses is given another frame. It no longer compares the log's timecode with the first reply's. |
| `Following` and `NextDevice` beat from a thread | The stand-in device was wrong to let its lease lapse. A beat's status is no longer asserted, but a lapse still fails the clean-up. |

### As strict, or stricter

| Change | Verdict |
|---|---|
| `Crowd` also counts the log entries of a removal | Stricter. At first this replaced the count of takes, so one take could have waited for the whole removal. That count is back. No take is timed, as the twentieth reading says. |
| `SlowDisks` and `LateActivation` repeat until they reach their case | Stricter. Each round keeps its assertions, and never reaching the case fails. |
| `form_a_quorum` waits for the host, where it slept 2 s | Stricter, as the twentieth reading asked. |
| `cut_power` kills `up` alone, and waits for all its children to end | As strict. They die with it by SIGKILL. |
| `console.Overrides` states its keys' times; `Typing` reads the chosen link once; `LongNames` cuts a link again if it missed the alarm | The same assertions or more. |
| an expected failure in `Legs` became a plain test | Stricter: 28 cases, its own among them. |
| as root, most tests get a network namespace of their own; NMOS tests claim their ports; more cases in `Sheet`, `Load` and `Abridged`; shared helpers | No assertion was lost. |

The rest are additions, and each asserts something.

### New tests that may fail on a busy host

| Test | Why |
|---|---|
| `LateSender`, `NewLeader` and `Newcomer` | They are expected failures that rest on timing, but each must pass three times running to fail CI. Any error satisfies them. `NewLeader` also "fails" if its own kill is 90 ms late, so it could outlast a fix. |
| `RestoredElsewhere` | It succeeds unexpectedly if the speaker plays no 40 ms on end of the wrong stream in 60 s. That needs a very long stall. |
| `Streams`, and `Crowd` | The scheduled activation has 2 s to be stored. `Crowd` needs up to nine takes answered, and has been seen with twice what it needed. |
| `DepartedSender` | It must end within 28 s, and needs about 3. |

### The README's known issues

At 6c2a7a9e every line names an expected failure that exists, and every expected failure has a line. The line for `seed-2400115289` now describes it.
The 4 ms blips that leak have no line or test of their own: `shortest-blips` has blips of 2 ms, and `docs/clocks.md` still says that one of 4 ms is seen.

## Twenty-second reading

Changes to existing tests, drills and the judge from ac0a57f9 to dacbddd2. Each part was read by a model that had written none of it, and one more model then read what those readers changed.
Verdicts are by reading, unless they give a run.

### Looser

| Change | Verdict |
|---|---|
| check of answers: a saved salvo's scheduled take that cut on its first frame may become `wanted` as late as the first answer that shows the cut | **Looser than its reason.** The old check was wrong about a take that yields to a lock and is fired unawares (seed 9100011564). But any earlier lock counts, even of another destination, or one since lifted. So an ordinary saved take could be shown late. Since tightened to a lock of that destination, with no `override`. One that was lifted still counts. |
| judge: a saved take whose destination was locked from its sending to its frame does not count as stopped by a cancel | **Looser.** The old check was wrong, since such a take ends `cancelled` by itself (seed 9200132456). But it also covers a salvo fired with `override`, which does not yield. The search draws none. Since tightened to leave those out. |
| judge: an unscheduled saved route that says `unchanged` beside a lock may be accepted at a node that is cut off | **Looser.** The reason holds, since no take is made (seed 9200036947). A cut is still caught if the lock was surely on, but not if it was only on its way. Since tightened: a take that is said to have cut is not excused. |
| judge: a saved take that passed a later lock may cut, if an unlock was sent before its frame | **Looser**, in that case alone, and the reason holds. With the yield taken out of the product, it accused within 230 seeds. |
| theme `recovery` looks a missed cue up 30 ms before the disks are lost | The reason holds: without it, seed 1000000052 fails as `unasked`, with the fix or without. With it, the seed passes either way, so it **shows no fix**. The judge does not object if a later lookup gives an earlier frame. Only `LostReschedule` does. |
| `noise-on-a-long-link` and the expected failure `late-pair-on-a-long-link` swapped seeds | **Looser.** Seed 2 had to lose no frame, and now loses 57, which has since been pinned. Seed 3 is stricter. It hides no decline: of seeds 1 to 24, 0.6.0 mutes in 9 (269 frames) and this code in 5 (205). But seeds 9 and 13 mute as `clock_unconfirmed`, which the expected failure does not cover. So did seed 8 in 0.6.0. |
| a saved salvo that passed a lock by a take which then misses | The tests are stricter, but **the promise is weaker** than 0.6.0's: it goes ahead without that route. The changelog says so. |
| three expected failures of full links became tests of the alarm | **Not as strict.** They asked for no overload, and failed. They now assert the overload, the alarm and its routes, which is all that the manual promises. |
| the search hides its long links' delay in eight seeds of ten | Harder for planning. **Looser for sound:** a clock mute is excused where a route's proof crosses an unstated link. The theme `clocks` is as strict. About one seed in 1,500 expects a take that is rightly refused. |
| drawn plants with unstated links have no split sources or breakaways | Less is covered from seed 10,000 on. Such sound is rightly muted. |
| two expected failures of spares now expect a mark | They allow a mark where they asked for a refusal or a wait, as the manual says. None of the other stream may play. |
| the node's NMOS tests take true time from the plant's anchor | Needed, since a step of the host's date failed them. They would now miss a wrong anchor. The independent check takes its own, and would not. |
| `recovery.py` forces the take of a source that was only just added | That source need not be capturing yet. It was a race in the set-up. |

### Looser, and made strict again

| Change | Verdict |
|---|---|
| judge: a foreign stream's two marks were counted like any other | **Not as strict.** Up to 1% of a real run's frames could have passed with them, and any fault excused them. One such frame now fails a drill, even behind another level's mark. |
| judge: it took the product's forecast of each clock's lean | **Not as strict.** A lean that was too large would have excused its own black frames. The judge now has its own copy of the rule, for hidden delays alone, and `AsBuilt.*` pins the figures. The manual does not give that rule between 4 and 8 ms. |
| the search left out a reroute of exactly a step's size, and the guarantees assumed it away | **Not as strict, and the reason was wrong.** The drill misaligned 8 frames at four destinations, through [a bug](bugs/blip-beside-a-new-link.md). It is fixed, and drawn again. |
| the guarantees asked 40 ms of a blip beside a cut or reroute, where 0.6.0 asked 14 | **A weaker promise**, for no reason: none of 300 blips of 14 to 39 ms misaligned. It is 14 ms again, and 40 only beside a stall. |
| theme `recovery` drew no miss before the disks are lost | **It hid a wrong answer:** a lookup gave the frame that the take had missed. It is fixed, and drawn again. |
| `nmos_node.Backups` | Any later `activation_time` passed. It must now be exactly the restore's cut. |
| `console.GivenUp` | Its held request went out 1.2 s later than before. It now goes at once, which is stricter than 0.6.0. |

### Passing by chance, or not drawn

| Test | Verdict |
|---|---|
| seeds 2800020041, 2400115289 and 900002279 became ordinary drills | Stricter, but they pass by chance, and **show no fix**. The first two still have their issue listed. The third's, that `both` comes back a second late after a venue's step, lost its words in the list and its test. |
| `TwoPlanes.LossOnEveryLinkMutesNothing` | Unchanged. It passes 86 of 100 seeds, where it passed 7, and its one seed chose among three fixes. A test with ten seeds stands beside it. |
| theme `recovery` leaves out three other draws | Each was put back for 250 seeds. A lock whose unlock is lost failed one, and so did a lock within 1.5 s of a restore: neither was a fault. A missed cue that a later one replaces failed none. Its shorter outage was not tried again. It draws no all-or-nothing cue, and so could not show that a lock splits one. |
| an unlock that releases nothing | The judge does not catch it: 250 seeds showed nothing with that planted. Only the registry's own tests do. |

### As strict, or stricter

| Change | Verdict |
|---|---|
| judge: `still_waiting`, `replaced_late`, `unasked`; lookups go on for longer | As strict: each still fails a drill. A lost take beside a lost frame is now named `still_waiting`, so such a failure needs tracing. |
| `may_restate`; independent `check_ending`; drills and models that must fail; three benches | Stricter. |
| check of answers: `unchanged` counts as withdrawn | As strict. A planted false `done` was caught, and so was a release after the frame. |
| judge: a new ground for refusing a cue while an undo waits | It does not compare levels. A registry test does. |
| expected failures name their failure | Stricter. One in `Pairs` matched any `assertTrue`, and is mended. `LongSchedule`'s word is the least exact. |
| expected failures of legs, steps, skipped numbers, data, saved salvos, spares, taken senders, recovery and clocks became plain tests | The same assertions or more. `NewLeader` fails at once in any round in which the new leader had time. |
| six drills moved to `limits`; `Asymmetry.Limit*`, `WrongDate.Limit*` and `LipSync.Limit*` | As strict. Each pins the error that a stated assumption allows. |
| tests that began with a salvo passing by a scheduled override; `OverrideStory`; the early undo | As strict, or stricter. The first is now refused, and a test pins that. |
| `SpareStreams.*` are rewritten; other tests leave a spare before it gets another stream | As strict, and they check the samples too. One checks what is heard, and no longer the refusal's words. |
| two tests of legs have other content; `Likeness.ComparesLegsThatAreReadInTurns` is gone | As strict. New tests cover the old input and the same 29 offsets, reading 90 ms for 60. |
| three tests of forced recovery expect more to survive | As strict. Each is still exact. |
| `MissedChange`: an empty host takes no lock | Stricter on founding. It no longer checks that such a lock survives, since none can be taken. Any failure of `lock` passed at first, and it must now give the cause. |
| the as-run sheet is asked for with `--takes` | As strict. `as_run.py` reads the full sheet. |
| `Stored.*` and `Unsound.*` follow today's rules, and old entries moved to `OldLog` | As strict. The void entry is replayed, but its id is not resent. |
| `Pacing.*` also bounds TROFF | Stricter. |
| the independent check keeps its own steady time; `console.HeldUp` follows new words; `Supervising` starts with `--new-plant`; plants state a capacity; `TwoCables`, `Calls`, renamed fields and shared helpers | No assertion changed. |

## Twenty-third reading

These were only read. Nothing was built or run.

| Change | Verdict |
|---|---|
| judge and check of answers: three excuses for a take that yields to a lock | Stricter: each excuse only gained conditions, so no new fault can pass. The check of answers still counts a destination's lock after its unlock. |
| `late-pair-on-a-long-link` expects exactly 57 muted frames | Stricter. Any number passed before. |
| `nmos_node.LateSender` repeats a start or stop that got 504 | **Not as strict.** One 504 failed it, and now six starts of ten may get one. A fault that sometimes loses or delays a verdict could pass. So could a wrong start time after a 504, which is never checked, though those are the latest starts. It does check four starts' packets, where it checked three. To mend it, follow each 504 to its outcome, and check that start too. |
| third-party takes are timed by the monotonic clock and the plant's anchor | As strict on takes: every bound is the same, and the device's times moved to that clock too. These tests would now miss a wrong anchor. The independent check takes its own. |
| `MissedChange` waits for `serving`, and the refused lock must name the awaited host | Stricter on the cause, since any failure passed before. **Looser in one point:** the exit code is no longer checked, so a refusal that exits with 0 would pass here. Assert both. |
| the launch tests' small plant states 10 Gbit/s for its links | As strict: no assertion changed, and its streams are far below that. These tests no longer start a plant with no stated capacity, so a fault that needs one would pass them. |

Since then the exit code is checked again, and `LateSender` allows one start of five to have no verdict.

`nmos_node.FreshPreview` is **not as strict**: two of its three checked takes may now be left out of the preview if they were given a new frame, and that is read only after the take lands, so a fault that omits a take before it misses, or after it cuts on its new frame, could pass. A preview that always omits the take, or omits one never given a new frame, still fails; the one failure's cause is unproved and it may recur, since `wanted_routes` also leaves out a take reported only as accepted.
A node reports a take as `accepted` only once it has been given a new frame, so that case is `renamed` too.

## Twenty-fourth reading

A model that had written none of them read the changes since 0.7.0. Nothing was built or run.

### Looser, or showing no fix

| Change | Verdict |
|---|---|
| `venue-blips-by-its-reroute`, with seed 4, was added as a drill that must pass, and the next change to the clocks deleted it | **Not as strict, and not declared.** A drill with another seed and other events took its name, and must fail with `misaligned`. Nothing says whether seed 4 still passes. `venue-blips-as-its-paths-grow` became the fix's test in its place, but it was still a limit just after the fix, so it may pass by chance. To mend it, put seed 4 back. |
| seeds 1310002175, 610047317 and 8300028755 became ordinary drills | Stricter, with the same seeds and events, but none was traced, so they **show no fix**. Their three issues lost their words in the list and their expected failures. 610047317 was itself standing in for a seed that passed by chance. |
| the plants of `nmos_node` are kept in `/dev/shm` | **Not as strict.** A sync now takes no time, so these suites cannot meet a race with a slow write. No failure was traced to a disk, and the whole check had passed without this. `.ci/run` does not check for room there, though one suite reads the as-run log, which needs 1 GiB free. |
| three tests of saved salvos now `require any` | The old ones were wrong to let an all-or-nothing salvo split, and no assertion changed. **The replacement for `all` is not as strict:** `ThatMissesAfterAllLetsNoWholeSalvoPass` is due in 2 s for 500 ms, and does not watch the locked output. Nothing replaces the other two for `all`: an override that cuts late, and a cut-off node that fires. |
| `sync_by_arrival` is false by default, and `Studio::play` mutes as playout does | Nine tests state their old setting, and are as strict. **Two that do not are now weaker.** `WrongRate.OfSoundIsMuted*` would be muted whatever its rate, and `LipSync.ASenderThatLocksToTheEpochIsPutRight` no longer has its sound on air before it locks. Both need `kByArrival`. |
| judge: a 504 that says that part of the record is lost counts as `forgotten` | Right, since it was a 404. **Looser in one point:** the other new 504, for a node that has been away since a recovery, was a 404 too, and is not counted. Match the words that both begin with. |
| the script for a lock after the time goes back needs a far take to be waiting, where it needed one to be accepted after the jump | The old condition was itself the bug that is fixed. The verdict and its limits are the same, and there are more takes. But no run of the new script on 0.7.0 is recorded, so it is **not yet shown to find the bug**. |

### As strict, or stricter

| Change | Verdict |
|---|---|
| `nmos_node.Backups` does not pad nanoseconds | As strict, and still exact. The old test was wrong: the product has never padded them. |
| three drills of blips left `limits` | Stricter. Seeds and events are the same, and they must now pass. |
| `leader-lost-under-a-big-salvo` strikes after 0.4 to 0.6 ms, where it spread over 8 | An expected failure, new since 0.7.0, that is aimed more closely at its bug. Its limit is the same. |
| `Drift.CostsOneMarkedFrame*` finds a slip by its sound | Not declared, but stricter. The old test demanded the black frame, and the new one pins the picture that takes its place. |
| `PassedByATake`; `Restore.MayFillALink*`; `Adopted.ALockStopsALostWholeCue*` | Stricter. The first two had demanded a split salvo and an overloaded link, and the third was an expected failure. |
| `GoneBack.TakesAreRefused*` finds the lost salvo; `Adopted.ALockThatAnEmptyRegistryTook*` has its node away | As strict. The words for a lost record are asked of another id, and the lock's refusal has its own test. |
| `nmos_node`'s plant states `sync_by_arrival`; `Pairs` runs without it, and one test first disconnects an unrelated sound | As strict. The sound that it listens for is the same. |
| judge: `started_on_stopped` | Stricter. It only adds an accusation. |
| `take.pml` has no `overdue` | It follows the product, and no assertion changed. |
| the search has new themes and stories of clocks | Seeds below 30,000,000,000 draw what they drew. |
| set-up takes are asserted; `RestoredDevice`; `Restarts` waits for the copy's content; GStreamer's lip sync | Stricter. GStreamer now gets `timestamp-offset=0`, as the manual says. |
| `Ptp.Tshark*` expects 10 bytes more | Not declared. It is still exact. |
| tests of plants reserve three CPUs; `.ci/run` checks for room; helpers moved or gained parameters | No limit or assertion changed, and nothing is retried or skipped. |

## The twenty-fifth reading

A model that had written none of these changes read them, and ran nothing.

| Change | Verdict |
|---|---|
| `cli.Limits.Queries` became three tests that hold the answering thread | A sound replacement, though no longer end to end. |
| `store.Damage.KnownIssue`, which no store could pass; the accented name | Sound replacements. The second no longer starts the node. |
| The judge's rule for clock mutes; `LostReschedule`; `FailedRestore`; `PlaneTrust`; three of `Symmetry`; five of the as-run log; the bulk; the paused leader | Stricter. |
| Other expected failures that became ordinary tests; eight moved drills; one more wait in `cli.AsRun` | As strict. |
| The judge's ground for refusing a flood | Looser than the product's rule. It now has the same rate, and holds only where work takes time. |
| A drill of a known issue could try several seeds | A retry. It was removed. |
| `ShortPowerCut` asks from 500 ms before the cut | Its assertion is stricter, but an export that begins inside the outage was dropped. That is now an expected failure of its own. |
| `Drawn.Pairs` allows pairs that RTCP relates 144 samples, where it allowed one | **Looser**, though it is the 3 ms that the manual promises. It has [since been put back](bugs/reports-excuse-three-milliseconds.md). |
| About twenty tests of `nmos_registry.EndToEnd.Waiting` | An edit cut them out by mistake. The linter's unused import showed that, and they are back unchanged. |

These came after the reading, and have had none. The `StoredLog` fixture's items name a node. Two cases of `SetBackBy`, which was new, are expected failures, since their fix aired a cue early.

## Creep and reports

| Change | Why |
|---|---|
| `expect_nothing_wrong` allows no sample between two clean frames, where it allowed one | Stricter. |
| Four `Creep` tests and `HandOver.KeepsLipSyncWhileThePhaseCreeps` allow a marked frame for each sample that a picture alone creeps, where they allowed none | **Looser in marks.** They required samples to be cut unmarked. `Creep.KnownIssueOfAPictureAlone` keeps the old demand. |
| `Creep.OfPictureAndSoundTogether*` allows 1 sample and no marks after 3 s, where it allowed 3 samples and one frame in eight | Stricter, on more cameras, for 30 s in place of 60. |
| `SharedSound.IsMarkedThoughARowOfNearTimingsLiesBetween` | It required sound that was 1 ms out to play. That one is now in step, and the one 2 ms out must be marked. |

## The twenty-sixth reading

A model that had written none of them read every change to a test, judge, drill or theme since b2d49fba, and compared the tests' names. None was lost by mistake.

### Looser, and put back

| Change | Verdict | Now |
|---|---|---|
| `--timing ignore` passed a run whose limits held in `but_for_stalls`, if stalls took a tenth of it at most | **A real fault could pass**, by reading. One stall of 3 ms in the 0.5 s before a salvo hides its split, and one in a take's first 150 ms hides its failure. So stalls of 2% of a run hide them all. Such a run was never a failure, but it was no pass. | Inconclusive again. |
| Ten expected failures became plain drills when clock messages grew denser | Seven were run with 47 other seeds for their noise. **Two had passed by chance**, and had left the known issues: `seed-8100008513` fails with 12 seeds, and `seed-2800004099` with one. Of the other three, `noise-in-both-planes` passed 178 seeds and the long link's events four, too few to show a fix. | `drills.KnownIssue.brief-reroute-*` and `venue-steps-beside-a-pause`. |
| `Larkspur.LocksQuickly*` allows 75,000 datagrams a second | It allowed 62,000. That is [the recorded cost](every-beat.md) of a fix for misalignment, which stays. | `Larkspur.KnownIssue*` has the old limit. |
| A picture that creeps alone may mark its sound | One case of 40 kept the old demand, and delayed sound had none. | `Creep.KnownIssueOfAPictureAlone*` have all 40, and delayed sound. The tests of noise, a slower leg and a hand-over still allow those marks. |
| A free-running camera played for 30 s, and was exact only after 3 s | The old tests asked for a minute, from the start. | Both are back, and pass. |

### As strict, or stricter

| Change | Verdict |
|---|---|
| Other expected failures that became plain tests; two drills that left `limits` | The same demands, or more. The pipelined change is now asked of a real plant, by `cli.Pipelining`. |
| `drills.Limit.frame-is-due` has new timings; `Twins.Limit` stalls both ends | The old timings must now pass, and so must a blip in a source's stall. |
| `SharedSound.IsMarkedThoughARow*`; `Drawn.Pairs`; `expect_nothing_wrong` | Stricter. The first had demanded that sound play 1 ms out. |
| `LongSchedule.ACueIsStoppedWhole*` has no lock | Stricter: the cue must stop without one. |
| The judge's `not_released`, `log_unread` and `not_healed`; a lifted lock excuses nothing | Stricter. The as-run audit ends when it did. |
| `Ledger.AForeignStreamsCohort*` parts two ranks of family 15, where it used 31 | As strict. Family 31 now states a delay on UTC, and must still cost no bridge. |
| New themes, and more events in `recovery` | Lower seeds keep their themes and their earlier events. |
| `nmos_node.Streams`, `FreshPreview`, lasting refusals, `console.LongNames` | Stricter. |

### Tests that could fail by chance

Most new or tightened tests of real processes ran several at once on three CPUs, while their processes were stopped for up to 150 ms about once a second. Most also ran three times under the sanitizers.

| Test | Result |
|---|---|
| `nmos_node.LateSender` | **3 of 39 runs failed.** In two, a stall cost the lead, and an election on such disks takes 4 s. In one, a stop that had got 504 passed for done, since the sender was off already. The disks now stall for the same 950 ms afresh at each request, and a 504 is followed until its own activation shows. 40 of 40 runs passed, with no 504, and 159 of their 160 starts were held up. No assertion was weakened, but it no longer meets a slow election by chance. |
| `nmos_node.RestoredAndMoved` | One run of eight never saw `live` in its set-up, as is right while stalls go on. It is unchanged. |
| The anchor's 20 ms | It does not depend on speed: each reading of the date lies between two of the monotonic clock. |
| Lasting refusals (40 runs); `Streams`, `cli.Pipelining`, `cli.AsRun` and nine more (five or six each) | All passed. |

## A believed jump of sound is marked

| Change | Verdict |
|---|---|
| `Playlist.KeepsLipSyncWhereAClipsSoundEndsEarlyOrLate` allows marks until arrival or reports bear a join out, where it allowed five | **Looser in marks.** It required a jump to play that may be a step. `Playlist.KnownIssueMarksOnlyTheGapOfAJoin` keeps the old demand, and so does `Playlist.PlaysOnWhereArrivalIsGoodEnough`. |
| The tests of a small step, a wobble and a hand-over judge the frames before the next reports too | Stricter. They replace `Playlist.KnownIssueIsToldFromASmallStepAtOnce`. |
| `Creep.KnownIssueIsFollowedInSoundThatWobbles` is `Creep.InSoundThatWobblesPlaysNothingOutOfStep` | Stricter. It holds by marking, and `NoisySound.KnownIssuePlaysOnceItIsSteady` asks that the sound play. |

## Other workloads and conditions that changed

A model that had written none of these changes read them.

| Change | Verdict |
|---|---|
| `cli.Limits.Exports` [runs alone](steady-tests.md#a-plant-that-needs-more-than-its-three-cpus) | **Easier conditions**, with the same assertions. It has since passed beside other tests too. |
| The known issues of `PlaneTrustTest` (lulls of 12 s, not 6 s), `RenamedSender` and `ShortSetBack` have harder cases | Each old case is now a plain test. |
| Five new tests of real NMOS plants could fail by chance | They now wait for what they need. That of a receiver which stays away tried again after a stall or an election, and is [now simulated](bugs/nmos-tests-and-stalls.md). The reader asked for these changes. A later one noted that the second try would also excuse a stall that the product causes. |
| `DeadNode.ItsCueOfAnAbsentSourceFails` is expected to fail again, since its fix was undone. `RemovedCue.IsNotCalledCancelledIfItsNodeIsCutOff` (now `IsUnconfirmedIfItsNodeIsCutOff`) expects `lost` with `unconfirmed`, not `unknown`. `TwoOnAPortCrash` waits for the senders' file before the kill | These came after that reading. Another model that had written none of them found their reasons sound. |

## Tests that raced with themselves

A model that had written none of these changes read them, and ran none.

| Change | Verdict |
|---|---|
| The console's [set-up](bugs/test-cancels-its-own-set-up.md) and [other steps](bugs/console-tests-race-with-the-page.md) wait for what they assumed | As strict. But one test of `console.Cues` changed a description as well as a route, which was easier. It now changes only routes, but their number too, which another reader found **a little easier** still. |
| `editions.EndToEnd.Secrets` waits for takes in each state | Stricter in takes. **A little easier,** since its steps no longer come back to back. |
| `nmos_node.ReceiverFirst` sends a tone and its rival [from one thread](bugs/nmos-tests-and-stalls.md) | The same assertions. **A little easier,** since the rival never sends first. |
| The test of a receiver that stays away is simulated, as `editions.DepartedReceiver` | Stricter, with one try. **Narrower,** since it runs no real processes. |
| A real drill on few CPUs [asks again with all of them](bugs/judge-lacks-a-collapsed-registrys-word.md) | Stricter. One lookup that is not answered now fails it. CI runs no such drill. |
Changes since a498824d, in four parts. Each part was read against its diffs by a model that had written none of it.

### Looser

| Change | Verdict |
|---|---|
| judge: a refusal because a node "was not ready in time" can be founded | **Looser by one cause**, and the reason holds. It needs a salvo that requires all, a wait of 1 s, and a fault. The excuse for a stalled host checked neither of the first two, and now does. |
| National's 378 monitors take a pair of channels | **Looser.** The load is the one intended, but the judge cannot see two-clock misalignment on those monitors. It still can on those of 16 channels. |
| judge: it follows the link offsets that the plant announces | **Looser.** A fixed offset that moved unasked passed, if status announced it. That is `mislabelled` again in a run that asks for no change to the plant. In one that does, the announced figure is still not held to the one asked for. |
| themes `host-stalls` and `narrow-link` draw less | **Milder** than their first draft, which no plant could play through. But the search now fills a link for 1.2 s at most, so it hardly meets the refusal for a full link. The judge calls that refusal unfounded, which is a known issue. |
| `JitterIsPlannedFor...` became `JitterIsMeasured...` | **Looser**, though new in this release, and its author did not list it. Plans no longer count jitter, as the manual says. |
| three tests of restored devices | Stricter about wrong media, but **less plays**: an unregistered sender on a new port is muted. The reason holds, since it cannot be told from a later device. The changelog says so. |
| the guarantees | **Two promises are weaker.** Outputs beyond a link with no `max_asymmetry` may be early or late by half its asymmetry, which does not affect alignment. A node that is not ready is left behind, and gets a later frame in the reply only if it was known to be that slow. `tolerance` applies only where it is stated. |

### Looser, and made strict again

| Change | Verdict |
|---|---|
| `Lead`: the rest do not wait for a slow node (now two tests) | Stricter at 90 ms. At 350 ms it let the slow node miss. The bound of 300 ms had a reason, and the miss had none. It again needs a later frame in the reply, and no miss. |
| `Lead`: a lock just after a take keeps it | **The reason did not hold.** At 300 ms no node is left behind any more, so the test lost its case, and at 400 ms the old bug was back. It now runs at both, and the bug is fixed. |
| `late-pair-on-a-long-link` has seed 7 for 2, and took any count of frames | Looser without need. The count is exact again. |

### As strict, or stricter

| Change | Verdict |
|---|---|
| `lossy-planes`, `rejoin-as-a-link-grows`, `links-shorten-unannounced`, seeds 5100019862 and 7700541585, and known issues of `Adopted` and `RealLinks` became ordinary tests; `ALongLinkCostsOnlyItsDelay` | Stricter. |
| seeds 2400001063, 8300028755 and 10500017857 became ordinary drills | Stricter, but they **show no fix**. |
| `LeftStream`, two tests | As strict. A tail must outlast 200 ms and end on the answer, and a lost answer has a test. |
| `Forwarder`, two tests, have a larger picture | The same packets and limits. Pacing has an exact new test, at 320x180. |
| `Takes.AwaitsMediaOnlyOnItsFrame...` | As strict. It asks on both sides of the frame. |
| `LargeSalvo` | As strict: a new upper bound at 200 sources, and the old lower bound at 1,000. |
| `LostReschedule`, two tests | Stricter: they need the true frame. The doubt keeps a test. |
| theme `recovery`; the new theme `offset-changes` | A quarter of the first's seeds draw a new case in place of the old. Only its description was read. The second starts from a high seed, so lower ones keep their drills. |
| two tests of the tilt became `LinkMeter.*` | As strict. The tilt is gone, and the same cases are held of the one-way figure. |
| `RealLinks` gets its lean from `max_asymmetry`, or 24 ms of delay | As strict, with the same figures. |
| `seed-3100012088` has a shorter link offset | As strict. It keeps an open bug in view. |
| judge: the lean that it excuses, and the splits that it counts | Stricter. It excuses 0 or 10.5 ms where it excused 30. |
| the `virtual-machines` drills replay traces in place of drawn stalls | The limits are the same, and the reason holds. Their author did not list it. |
| `Drift` | Stricter. It expected the black frame, which was the bug. It now allows none, and counts each repeat or drop. |
| judge: `tolerance` | As strict where none is stated. No test showed that it catches a false `bounded`. One now does, for a destination with no tolerance. |
| judge: mapped or converted sound, and a marked level's label | As strict. Every byte is compared at the frame's own samples, and a slip is `corrupt`, which no fault excuses. Refusals are judged by the product's `can_play`, as they were by `can_feed`. |
| the workload, and odd seeds from 70,000,000,000, take channels | Their author did not list it. |
| judge: compressed frames; `Marks.EachIsCountedUnder...` | As strict. A frame's bound, length and every byte are checked, and a marked one must equal its black frame. Each mark must still give exactly one violation. |
| `Sdp.SamplesParse` and `RefusalsNameTheCause` | Stricter, and as strict: no sample may be refused, and the same refusal is checked with H.265. |
| `ReadSalvo` accepts a request with no id | As strict. An empty id is still refused, and fresh ids must be valid and differ. |
| `Life`, `SpareStreams`, `Stored`, `ReplacedDestination`, and a new test of a lull, which gained 2 s of settling | Only the set-up changed. |
| `Ptp.TsharkDecodes...`; the takes' summary | Both are still exact. |

## Twenty-fifth reading

One more model read what those readers changed, and the last changes before the release. It had written none of them. Nothing was built or run, so counts of seeds are their authors'.

### Looser

| Change | Verdict |
|---|---|
| `noise-on-a-long-link` became an expected failure | **Looser.** It had to lose no frame, and now must lose exactly 48, all as `clock_bound`, with the same seed and events. The bug is older: 5 of 18 seeds failed at a498824d, and 7 of 18 after links were measured each way. That is too few to rule out a decline. No ordinary drill has taken its place. |
| the simulated `wan` splits a batch only for a rate limit, jitter or single losses | **Looser: the load was lightened after a drill failed.** Small National went from 66 to 81% of frames clean to 99.9%, and that is no gain in the product. The reason holds as far as it goes, since the mock for real processes had that rule already. But neither shows that a real network's datagrams merge. It also changes `national`, the search's bursts, and the bursty links of `bench/link_offsets.py`. The expected failure `unmerged-datagrams` keeps the split case, on a smaller plant. |
| `clock-queues` no longer has to fail without the flywheel; `queues-at-a-room` does | As strict for a destination: no frame may be marked with the flywheel, and frames must be lost without. **Looser for a source**, where no drill now shows that the flywheel is needed. The reason holds: a source's limit of 500 ppm is a second defence. |
| `Links.ANeighbourThatKeepsFallingSilent...` pauses a source's node | As strict there, with the same times. **Looser for a node that only outputs**, whose link had to go down after 250 ms. That is by design, and a new test pins it: up after 500 ms, and down after 730. |
| expected failure `seed-41700006551` was deleted when it passed | **Less is covered**, and no fix was named. It could have become an ordinary drill. It was new in this release, and two seeds still show its issue. |

### Passing by chance, or made to fail again

| Change | Verdict |
|---|---|
| `seed-7310000453` became an ordinary drill | Stricter, but it **shows no fix**, and its issue now has no test. It is the second seed of that issue to pass by chance, and other noise may fail it again. |
| expected failure `advised-offset` has seed 211 for 124 | The pattern is the same, and the open bug stays in view. But the seed was picked, as the one of seven that fails, and any count of lost frames satisfies it. On a slightly earlier build it lost none. Nothing holds seed 124 to its pass. The ordinary `advised-offsets` draws no bursts in its six seeds. |
| expected failure `seed-10500000956` gained 1 ns of jitter | As strict. That splits its batches as before, and it expects the same refusal. |

### As strict, or stricter

| Change | Verdict |
|---|---|
| `late-pair-on-a-long-link` expects exactly 6 frames | Stricter than any count. Seed 2 and its 57 frames are no longer run. |
| `SlowNodeLock` runs at 300 and 400 ms | Stricter. At 400 ms it infers that the node was left behind from the short lead, and does not assert that the route was rescheduled. |
| `Lead.TheRestDoNotWait...` | Stricter: a later frame in the reply, and no miss at any node. |
| judge: a stalled host excuses "was not ready in time" only for a salvo that requires all and waited 1 s | Stricter: the excuse only gained conditions. No forgery came with it. |
| judge: a fixed link offset may not move unasked | Stricter, with a forgery that it catches. Any request to change the plant, unless it is rejected, turns the check off for every destination. |
| `e2e.ChannelMaps` restarts through a helper; the panels' test of a fixed body also saves and deletes | The same assertions, and two more. |
| expected failure `seed-10000777680` was added and deleted | Not listed by its author. `seed-10500000956` expects the same refusal under the same theme. |
| `step-within-jitter`, and the tests of gateways, arming, budgets and compressed inputs | Additions. The first accepts a mute of any length. Its ordinary twin, `tolerance-steps`, fails on 3 of 40 seeds. |

## Twenty-sixth reading

| Test | Change | Verdict |
|---|---|---|
| `nmos_node.Backups` | It padded a time's nanoseconds, which the API never has. | The old test was wrong on three frames in 25. As strict. |
| The checker's `shed no_trace` | A look-up that overlaps a later sending may see it. | The old check was wrong. The new one is a little looser than it need be: it also passes over a look-up beside a sending that spends no id. Its forgery is still caught. |
| `drills/replant.toml` | Its salvo goes 0.3 s after the expectation that it raced. | The old drill was wrong. As strict: its limits and deadlines are unchanged. |

## Twenty-seventh reading

Changes since ff4586c3. Each was read by a model that had not written it.

### Looser

| Change | Verdict |
|---|---|
| judge: it knows the refusal "has no CPU time" | **Looser by one cause**, and the reason holds. It let a cue over 2 s ahead be refused, and after a host's stall a forced take too. **Both are caught now**, with forgeries, and so is such a cue under "cannot keep up". Any stall of the named process still founds it, however slight, and a take away from an absent source is not checked. |
| `e2e.RemoteMatch` is skipped if each lost frame has a stall of the host beside it | **Looser**, though new in this release, and the reason holds. A wait of 5 ms for a CPU counts, so on a busy host it says little of frames. A skip also left out the tones, which are **checked again** whenever the recording lost nothing. |
| `seed-10500017857` is an expected failure again | **Looser.** Its pass was luck: about 8 of 20 seeds of noise fail, before and after. It no longer guards the rule for late clock messages. |
| a drill that is expected to fail tries 40 more seeds | Looser only about when a bug counts as gone. No drill that must pass is retried. |
| `BigStreams.ArriveWholeInOrder...` | Order, bytes and delay are as before. It no longer shows pictures moving while the machine sleeps, which went by design. |
| `Flood` has disks of 200 ms, not 100 | The same assertions, and refusal now starts at 150 ms. Nothing pins that limit between 60 and 200. |
| `nmos_node.LateSender` has one replica and stalls of 400 ms, not three and 950 | Milder, since at 1 s a disk counts as stuck. It now proves that a start was late. |
| an edition's `sources` and `destinations` are optional in `openapi.yaml` | The short reply omits them. Other tests read both from the full one. |
| the `clocks` theme draws masked steps | An addition, but with 32 ms more link offset, so it leaves out what the guarantees leave out. |
| `surge_bench`'s model does not charge for writing the as-run log | Another thread does that in the product. The model's figures before and after cannot be compared. |

### Passing by chance, or made to fail again

| Change | Verdict |
|---|---|
| seeds 41700005081, 610047317 and 1310002175 became ordinary drills | They **show no fix**, though none failed with 400 other seeds of noise. |
| expected failure `unmerged-datagrams` has 0.35 CPUs, and passes as an ordinary drill with 0.5 | It still shows its own fault: 23% of frames are clean, and all are if batches are not split. Small National with split batches was 58% and 91% clean in two short runs. |
| expected failure `seed-53000015403` | It is the judge that is wrong: it wants an acknowledged take undone. |
| `LossyPlane.IsNoProtectionWithTimeForOnlyOneRequest` seeks lost frames at 100 ms, not 105 | At 105 ms it passed by chance. It asserts the status at both. |

### As strict, or stricter

| Change | Verdict |
|---|---|
| `stall-overflows-a-socket`, `slow-room`, seed 41700001721, and known issues of `Arming`, `LongSchedule`, `Gallery`, `LossyPlane` and `ChannelMaps` became ordinary tests; `AloneComeByShards` | Stricter. |
| the simulator's sockets deepen under load; `SmallBuffers`, `Library.HasLimits`, `cli.EndToEnd.Api` | Each follows the product's new limits exactly. |
| judge: it reads ring layout 2 | Only from a node that asked for it, and every byte is checked. |
| `EndToEnd.Secrets` and `Replicas`, `gateway.EndToEnd`, `FreshPreview` | They wait for a condition, and then assert the same. The last resends a take only for "no path carries". |
| real drills with a `wan` use no shared memory | Right: it would pass the weather by. |
| `witness --late` | An addition. Without it a late witness is refused, as before. |
| `docs.Links` | The journal is checked in the checkout, since it is not installed. |
| new signatures, renamed fixtures, shared set-up, and `surge_bench`'s new counters | No assertion changed. |

## Twenty-eighth reading

A model that wrote none of these read the changes from 6efe4b58 to 2e75c023. It ran no sabotage against the judge.

| Change | Verdict |
|---|---|
| `RareBursts.*`, `LossyPlane.ItIsNoProtectionBetweenRareBursts`, `PlaneTrustTest.Relapses...` | **Looser, with a weaker promise.** The tests now require `both` from a plane that they then show to lose frames. On real processes, with a burst every 5 s, `both` was read 36 times in 100, against 0 before and 40 in 0.6.0. |
| `KnownIssueSoftirq...` | **Looser.** The arithmetic is tested, but nothing tests that the kernel's load reaches the gauge. |
| judge: a link that is full | Narrow: it needs a recent rate limit on the named link, below the demand. Demand is every flow asked for, whether or not it crosses that link. Its drill was deleted, and its unit test passes over the path from weather to judge. |
| judge: a take replaced before a forced recovery | Sound. It needs most logs lost, an accepted recovery after that, and a later take on the same levels. |
| judge: undo of a cancelled take | Sound. It needs a cancel with no doubt, and its test still charges both wrong sources. |
| a drill's operator resends `apply` | Sound: only with no reply and no way to a replica, for 5 s. |
| `Ports`, `AFrameWithNoMarker...`, PTP lengths, four seeds and `takes-as-venues-move` | As strict, or stricter. |
| temporary files of three tests; the harness follows kept ports | No assertion changed. |

## The reading of the merge

A model that wrote none of the changes read every test, drill and rule of the judge that 99391646 has, against the merge of a124d363. It compared the names of all three's tests.
No test that passed at 99391646 was then an expected failure; [one seed has become one since](#after-bbde4509). Old forms were run only where a row says so.

### Looser, and made strict again

| Change | Verdict |
|---|---|
| `RecurringLoss.*` went with the [time to mend a fetch](time-to-mend.md) | Its drill, `salvos-on-a-lossy-plane`, is unchanged: none of 591 big salvos failed on 12 seeds. But a cue is never armed, and at 5% loss one of 72 with 150 ms of notice split. **The time is back** for salvos that cannot be armed, and `cue-on-a-lossy-plane` holds it. |
| judge: sound that failed its check was read again as if it were mapped | That reading can skip a capture time. Now only mapped or converted sound gets it. |
| judge: the lean across a link that is longer than stated | It excused half the stated asymmetry more than before. It is the lesser of both rules now. |
| `EndToEnd.Replicas` and `Secrets` waited for six takes | They must again have been made during the change. Three runs of each passed. |

### Still looser

| Change | Verdict |
|---|---|
| Salvos on a lossy link that is **full** | No test held it, and [it is worse](time-to-mend.md#beside-arming): `KnownIssue.salvos-on-a-full-lossy-link`. |
| judge: a take replaced before a forced recovery; a put-back that restores a take whose cancel is undecided | Each is one new excuse, for a drill that the old rule failed wrongly. Both keep to P1 and P2 as written, and have forgeries. |
| judge: three new grounds for a refusal | Each follows a documented refusal, and needs its cause. |
| a drill's operator resends `apply`; the checker's `shed no_trace` passes over an overlapping look-up | The old forms were wrong, as read above. |
| `clock-queues` need not fail without the flywheel | It was run so, and passes. Only `queues-at-a-room` shows the need. |
| `RestoredDevice` and its kin | An unregistered device on a new source port had to play, and is now muted. It cannot be told from the later device, which `RestoredAndMoved` now requires to be muted. The old assertion is kept for the old port. Less plays, and less is wrong. |
| `LossyPlane.KnownIssueItIsProtectionWhile...` starts 370 ms later | The time was picked so that its premise holds. It is an expected failure that 99391646 lacks. |
| `.ci/run` | Most real plants under ASan, and `launch` under TSan, have moved to `scripts/soak`. The release build runs everything. |

### Following a documented feature, as strict, or stricter

| Change | Verdict |
|---|---|
| `Lead`, `LargeSalvo`, `Flood`, `Life`, `SpareStreams`, `Forwarder`, `LeftStream`, `BigStreams`, `Links`, `SmallBuffers`, `RealLinks`, `LinkMeter` | They follow arming, paced backfill, shards and one-way figures, as read above. |
| `Library.HasLimits`, `QueryLimit`, the size of a body, `Ptp`, `Sdp`, `ReadSalvo`, `cli.AsTyped` | Exact at the new limits and formats. |
| `ReplacedDestination`, `LoggedEdition`, `UpkeepOfRings`, `Stories`, `Stored` | Only the set-up changed. |
| judge: moving offsets, `tolerance`, compressed frames, layout 2 | Each applies only where the plant has it. `shows_old_source` is stricter. |
| the search | Seeds below 2,000,000,000,000 draw no new theme or feature. |
| `LateSender`, `FreshPreview`, `Drift`, `LongSchedule`, `noise-on-a-long-link`, `replant` | The stricter form, that of 99391646, stands. The tests of locks in steps and unmarked slips went with those features. |
| `RareBursts`, and the expected failures that became ordinary | Stricter. |

### After bbde4509

Another model that wrote none of them read the changes up to 980a6cca, and those to CI in a918ad0e and cff0eba7. It ran nothing, so the counts of seeds are their authors'.

| Change | Verdict |
|---|---|
| `router-steps-far-away` has seed 2, and its seed 1 is `KnownIssue.router-steps-beside-noise` | **Looser.** That run passed at 99391646, and is now expected to fail. Of 20 seeds, 5 failed there and 6 here, so the bug is old and no rate is shown to have changed. [Since undone](#two-picked-seeds-taken-out). |
| `slow-room` has seed 2 | **Looser** than at a124d363: the seed was picked to pass. Seed 1 meets `KnownIssue.salvo-as-a-link-grows`. 99391646 lacks the drill. [Since undone](#two-picked-seeds-taken-out). |
| `noise-beside-a-cut`, `far-noise-after-a-fault`, `seed-905000003689` and `seed-1487` are ordinary | **Not shown to be cured.** They were rare before, and new noise may only hide them. Nothing now shows these bugs, so the manual lists them with no test. |
| `saturated-host` | Unchanged, but it passes by chance: 24 of 60 seeds fail, against 16 at a124d363. |
| `seed-905000002838`, `seed-61200000670` and `seed-83000003474` are ordinary | Stricter. At least 36 of 40 seeds failed before, and none now. |
| eight expected failures have new seeds, and `must_show.sh` is gone | As strict, with the same patterns. Nothing tries other seeds. |
| judge: a hidden delay beyond a stated one widens `max_asymmetry` (8f88a692, undone by 980a6cca) | As strict as 99391646, or stricter. The lean is capped at the hidden delay, which was the old excuse. Its only other reader excuses less for a wider figure. |
| judge: answers to changes of a link offset in either order | It follows a documented feature. Each frame is still held to the offsets that were answered. |
| `seed-2100000022428` expects 503 and asks again | As strict: both answers are exact, and the second is the old one. |
| `erase` in place of `remove`; new tests and drills | No assertion changed. |
| CI in the release build | Its two stages still cover every test, and no drill or named test of 99391646 has gone. |
| lanes | No test skips for its lane: those that count CPUs need two, and have them. A plant in a lane of three no longer leaves a CPU free for its disk, which needs six. |
| skips | A real drill that is inconclusive, and now `e2e.RemoteMatch` on a host that stalls, end as skipped. CI passes then, and its summary does not list them. |
| sanitizers; tests at `-O1`; remembered passes of clang-tidy | Only real plants have moved to `scripts/soak`. A pass is remembered by its sources, headers, flags and checks. |
| eight copies of scripts that showed bugs of earlier releases | Each keeps its verdict. Six name a frame, to pass the documented budget for big salvos, and one replaces its output by a new level, since a link offset now moves on air. The eighth cuts a node and a replica off separately: it follows no change in 0.9.0, since its original cannot run on 0.8.0 either. |

### Two picked seeds taken out

These are their author's verdicts. [A second reading](#after-9f9e89b3) follows.

| Change | Verdict |
|---|---|
| `router-steps-far-away` has its own seed again | As strict as 99391646. [A rule was corrected](bugs/two-clock-audio-muted-by-noise.md#two-late-messages-beside-a-routers-step), and 9 of 100 seeds fail where 17 did. |
| `KnownIssue.router-steps-beside-noise` has seed 7 | It is the first seed that shows what is left: noise as large as the step. |
| `slow-room` has its own seed and limits again, as `KnownIssue.slow-room` | **Not fixed**, and it passed at a124d363. [The cause is open](bugs/salvos-miss-their-frames.md). |
| `slow-room-1` to `slow-room-10` are new | Each asserts every promise. Their limits were set from these ten runs, and are **looser** than the drill's: one big salvo may fail, the others may take 260 ms, and the median 170. Eight of the ten meet the drill's own. |

### After 9f9e89b3

Another model that wrote none of them read the changes up to 573b3422. It ran nothing.

| Change | Verdict |
|---|---|
| judge: a frame is timed by the due time that it states | As strict. At the end, each stated time must be exactly one that the announced changes give. With no change of offset the rule is that of 99391646. |
| judge: an old offset on a node that may not have heard; the frames that a jump down overtakes | **Looser** than before. 99391646 has no such change. The judge does not know when the node heard: it infers that from the faults, and any fault that aims at the node or touches all its ways counts, however mild. So a node that ignores a change passes until 2 s after such a fault. Its frames must still be whole and on time by the old offset, its takes must keep their instants, and it may not go back. Each limit has a forgery. |
| `seed-2100000001435` and `seed-2100000020264` are ordinary | The judge and the manual changed, and the nodes did not. The jump has left the known issues for [the feature's page](../docs/link-offset.md#changing-it-on-air), which now also admits a slow registry, and late frames after a fall. |
| judge: the time of a logged cut; `Offsets`; `cue-on-an-old-offset` | Stricter. The judge allows under a frame period, and the unit tests are exact. |
| the search's operator `asks_again` | **Looser** than before, but it follows [a documented answer](../docs/recovery.md). It repeats on any 503, whatever the reason, so a recovery that is wrongly refused for up to 2 s now passes. Only one theme's last recovery or restore does so, and it must still be accepted. |
| `slow-room` | **Looser** than before, and 99391646 lacks it. Ten seeds run where one did, but no passing test holds the drill's own limits. One failed big salvo and 260 ms on every seed would pass, though eight seeds do better. |
| `router-steps-far-away`; `router-steps-beside-noise` with seed 7 | The first is as strict as 99391646 again. The second shows less, since less is left. The clock's rule is less wary than it was, and has no unit test of its own. |
| smaller compressed test pictures; `seed-2100000041758` | As strict. The judge is unchanged and checks every byte. The false alarm came from the signal, and a new test cuts it after every packet. |
| `seed-2100000046350` and `seed-2100000048175` are ordinary | Stricter, with the same events. Only these two seeds hold the fixes. |
| ASan and UBSan with Clang | As strict for the product: the same flags, and its SIMD copies stay off. Three preloaded mocks are no longer instrumented, under TSan too. No build now has GCC's ASan or UBSan. |
| `scripts/soak` goes on after a failure; `Floods.KnownIssue` | The first is stricter. The second is a new test, which replaces none. |

The changes to locks and to a restore's refusal act before an entry is proposed. A cut's time is a new field that old entries lack. So no stored log replays differently.

## After d679f30e

A model that wrote none of them read the changes up to 57e555e6. It ran nothing, so each count of seeds is its author's.

### Looser, and kept

| Change | Verdict |
|---|---|
| `saturated-host` runs 20 seeds, of which half must pass | It was changed after its one seed failed, with 13 late frames where 9 are allowed. 13 of the 20 pass, where 16 did; of 30, 9 fail before and after. The rest may lose 0.2%, which is 20 times the limit. It sees more seeds, but the lateness is **not fixed**, and could grow unseen. The failing seed is kept with its old limit, as `KnownIssue.saturated-host`. |
| `Playlist`: joins, short clips and steps of under 1 ms; an overlap that passed for a step | Unmarked sound may be 7, 96, 48 and 144 samples out, where one was allowed. That is within the 3 ms that reports promise, but less exact than it was. The overlap ends within 12 samples, and the others within one. |
| foreign sound's continuity | In a test with splices, every frame may jump by 60 samples and none is compared bit for bit, even far from a join. A resampled frame is read by a median, and may be one sample further out. P3's text has gained that sample too, so **the promise is wider**. |
| uneven or rounded timestamps | `Phase`'s test now sends reports. Without them such a stream played, and is now muted. The known issue of rounded sound became a test that it is muted until reports come, and the test that it is marked once it drifts has gone. |
| other mutes of foreign sound | A step back may mark 4 frames where it marked 2, wobbling sound is clean from 9.8 s and not 9, and `ThreeCameras` excuses 200 ms. A creeping pair may slide a sample, and only its last frame must be bit-exact. |
| judge: shed frames are no lasting mute | It follows a documented feature, and they still count as unclean. But full CPUs anywhere excuse any output, in any order. Only `shed-in-order` and unit tests check the order. |
| judge: a run across machines may be strained | It now accepts a flood's refusal there, as it did on one real host. |
| `seed-905000000747` has seed 82 | A seed was picked again so that the open bug still shows. Of 160, 3 showed it before and 2 do now. |
| drills' operators ask a second replica after about 25 ms, not 200 | The commands do so too, and no limit moved. It changes every drill's workload, so times of failover cannot be set beside older ones. |
| `three-hubs-apart`, `plane-lost`, `salvo-past-the-cpus` | Each is new, and its draft was changed after it failed. The first draft is kept as `KnownIssue.region-rejoins`. The second, with 0.2% loss, failed P6 on 4 of 101 seeds and has no test. The third lost 8 frames, as `saturated-host` does. |
| judge and linearizer: take-overs and picks | They follow P2. A later take may go first only if both were under way together, and the record says that the other never played. A route may be up to 1.5 s earlier than its salvo if it is `renamed` and its reason says that it was picked. The first form also needed a frame after the request. Both rest on the product's own word. Forgeries of each were tested afterwards. |
| judge: a withdrawn take that had an open entry | It may be `renamed` to its pick or its bound, within 1.5 s, if its reason says which. The entry gave it that frame before the withdrawal. With every take forced open, 10 of 500 seeds had been charged for an earlier pick. Forgeries test it. The linearizer also lets a later take pass one that the record says cut on an unheard pick. |
| `search-cues` starts at 500000633, not 500000000 | Seed 500000632 began to mute 4 frames, and is now a known issue. Its drill fails on 1 of 441 seeds of noise, before and after. |
| `seed-10500017857` has seed 9 | Picked again so that the open bug still shows: on 11 of 20 seeds before, and 8 now. |
| `Arming.ASourceThatIsDrainedMeanwhileIsRejected` requires all | The same assertions. A plain take is now committed before the drain, and this test no longer covers it. |

### Following a documented feature, as strict, or stricter

| Change | Verdict |
|---|---|
| `SharedPort`, `KilledNode` and nine suites of `right_stream.py` are replaced or gone | They had two ids on one port, which is now refused, or let the last sender play under the next id. The new ones check the samples, and demand silence there. The case of a kill before the record is on disk has no successor. |
| `Creep` and `ClockSteps` | Stricter: those that allowed a marked frame for each sample allow none, and known issues are ordinary tests. |
| judge: `unaligned` levels | Only a level that states it is exempt, and the frame must say so. Its samples must still be the right ones. |
| judge: `direct_cut` | A new fault, which excuses takes for its first 600 ms only. |
| judge: regions | Another region's processes are left to its own judge. Plants without regions are judged as before. |
| judge: floods; an encrypted link's capacity | The first is stricter above 4,000 destinations. The second allows a refusal 1.8% sooner, which is the cipher's share, and takes that figure from the product. |
| `Floods` | The known issue became an hour of match day with no refusal, on a plant of Larkspur's size. A small plant still refuses such a bunch. |
| `kernel_forwarding` turns encryption off | No assertion changed, and a new case runs encrypted. |
| the console's `Demo`, `Operations` and `Overrides` | As strict: the first no longer races with the lead, and the others follow the dialog's new list. |
| CI's stages, labels and lanes | The same tests run in each build. |

### Up to 1cedfdb8, and ddedd3f8

Another model that wrote none of these read them, and CI's changes since 3cae6a0d. It ran nothing.

| Change | Verdict |
|---|---|
| the [late picking of frames](picking.md) is reverted | Nothing of its looser judge is left. The judge, the linearizer, the models, the registry's tests and every seed are as at 57e555e6. |
| `KnownIssue.saturated-host` | Stricter: it is added, and must fail on `clean_share`. Any size of miss satisfies it, but the run of 20 seeds bounds that. |
| `SharedPort`: a renamed sender | It follows a documented change. After playing with no id, it is marked under its new id until it restarts, where it played at once. |
| `NextGuest` | Stricter: the 36 cases are unchanged, and 36 more, whose first guest has no id, replace that known issue. Their last step pauses the other sender. |
| simulator: a request may cross a third region | **Kinder** to the product, and changed after two tests failed. It models routed IP, and still needs a whole tie line for each hop. It assumes that such a route exists. Media is not affected. |
| `Running`, `regions.EndToEnd`, `ReceiverFirst`, `durations.txt` | As strict or stricter: added checks, a renamed file, a shorter message and the order of starting. `AUserIsTheSameThroughAnyRegion` names its undo's region, as is now required. |
| `TrueTimes`: a camera with rounded pictures | New, and **wider than P3**: unmarked sound may be 26 samples out, and one played frame is enough. The known issues state that drift, but this is an ordinary test. |
| P3's text | It has lost the extra sample that is noted above, so the promise is one sample again. The tests did not follow: `TrueTimes` allows 1.5, and 2 in the first second. |
| `TrueTimes`: a clock that wanders fast (ddedd3f8) | Stricter: the known issue is an ordinary test, with 1.5 samples for 2 after the first second, and no needless mute. |
| `TrueTimes`: wander with jitter, wild wander, and files (ddedd3f8) | All new. With jitter, five seeds may be 2.5 samples out, which is **wider than P3**, and seed 18 is picked to show that known issue. That test, wild wander and the camera that begins like a file would pass if all were muted. |
| `console.Demo` | Its assertions are as strict. It is **slightly looser** than is said above: a script now clicks "Kill the leader", so a hidden or covered button would pass. It has since been made to require that the button is in sight. |
| `stall_watch.cpp` counts nice time as idle | Stricter: fewer waits are put down to other programs, and so fewer are excused. |
| `keep_awake.py` | No limit moved, but the machine is **kinder**: on a virtual machine, tests in lanes no longer meet a halted CPU's slow waking. A real drill with cancels counts any wait of over 3 ms as a hold-up, even one behind this loop. How often that happens was not measured. |
| `Lanes.cmake` | A sanitized plant has 6 CPUs for 3, which is kinder. Release lanes are unchanged. |
| `.ci/run` | Every suite still runs once in release, since its two stages take `simulated` and all the rest. The sanitizers' stage is split into `glue` and `unit`, with the same tests. A pause of 20 s comes first, and the summary now names skipped tests. |

## Picks, the second time

| Test | Change |
|---|---|
| judge and linearizer: take-overs | Stricter than when picks were first built. A take may be passed only if its **first** answer said `replaced`, and no route's frame may be before its salvo's. **Looser** in one way: such a take is no lost change if the take that passed it is then stopped. `drills.silent-takeover` shows that the old answer is charged. |
| independent check: a route whose first answer says `replaced` | New state. It must never cut, may be `wanted` only until that answer, and other takes that were under way with it must have asked for all its levels. It is **no longer** held to cut, or to come last by its salvo's frame. The rule on frames is unchanged. |
| `Picking.ACueThatFollowsAnUnheardPickIsNotUndone` | It required a route's frame before its salvo's, which was the fault. `ANodeDoesNotPickForItselfAroundACue` has the same events, and requires both to cut as answered. |
| `Hedging.KnownIssueATakeOnAHealthyNode...` | An ordinary test, with 50 ms for 100, and a change of leader. |
| `SharedPort.Limit*`, `NextGuest` and the renamed sender | The limit's case now demands silence, in `GuestsInTurn`. What is left of it, on one stated host, is a known issue. The others follow a documented change: a guest on the last one's host plays only with a `source_ip`, so they state one. The renamed sender must also stay silent without it. |
| `models/regions.pml` | Rewritten for the protocol that was built. `VOTE_FIRST` and `OLD_VOTES` are gone with their rules: the answer now waits for every part to be logged (`ACK_FIRST`), and a part whose hold has ended is planned afresh. Three rules are new. |
| `Running.WhatIsNotBuiltIsRefused`, `WhatIsAnotherRegionsIsNotCalledUnknown`, `regions.EndToEnd` | They demanded refusals of what is now built: a salvo across regions, and locks, saves, delays and history of another region. `Across.*` demands the results. The refusals are still demanded of a request that names the wrong region. |
| The judge's `Salvo::is_part` | A region's judge neither times a part of a salvo across regions nor asks for the cause of its refusal. `across_check.cpp` does both, across the regions. No salvo that it judged before is affected. |
| `TieLine.EndsWhoseFilesDifferDoNotTalk`, `View.AFileThatDiffersInWhatCrossesHasAnotherDigest` | The digest is gone: ends whose files differ now share what both describe alike. Their successors demand that a flow whose packing differs, or that one end lacks, does not cross, and that a reordered one crosses as itself. |
| `Running.WhyDoesNotVouchForAnotherRegionsSource`, `View.CannotYetBeChangedOnAir`, one phrase of `regions.EndToEnd` | They demanded words for what was not built. The first now demands that `why` names the dead node, and `Change.*` and `AddingARegionChangesNothingOnAir` replace the second. `process_number()` had no user left, and its line in `TwoRegionsAgreeOnAllThatTheyShare` went with it. |

## With fallbacks

| Test | Change |
|---|---|
| `launch.venue`, the capture | It failed once, with the commentary's words in it. Its socket heard every interface until it was bound, and the gallery sends those words on loopback. Alone, beside 10,000 packets a second on loopback, 40 of 200 such sockets held one. Opened with no protocol, none of 200 did. It still takes every frame on the cable. |
| `cli.Users`, a refused take's id | The known issue is an ordinary test. |
| judge: `no_fallback` after a restart | Three seeds failed it wrongly. It now allows a node that restarts the documented second and link offset, whether or not it wrote a frame without routes. Before, a route that had never played was excused for good. |
| judge: fallbacks | Only a destination that names them may play one. Such a frame counts as lost, and is excused only within the wait to return after its route's own excuse. Where timing is not promised, a lasting mute of that kind is longer by that wait. A refusal for capacity may count their flows. |
| Eleven known issues of `DeadNode`, `SetBack`, `GoneBack`, `DescribedSalvo`, `RestedLog` and `GrownLog` | They are ordinary tests, and two demand more. A new known issue has the cut whose sync the power cut overtakes. |
| `Gallery.APressThatLostItsQuorum*` | It is ordinary, and demands the reason too. Its request now says that it is a panel's, as a real press does. |
| `Blemishes`, `UnheardCue.IsNotedOnce*` | They follow the new interfaces, with the same demands. Their replicas acknowledge numbers, and not reports. |
| `cli.HandOver`'s stalled disk | The journal exists from the start, so the pipe takes its place, and stalls the open and not the write. It expects the same failure. |
| Five known issues of `OtherFile`, `LostChange` and `DroppedUnseen` | They are ordinary tests, with the same assertions. |
| `RecoveryWithoutANode.ItGetsTheRecoveredRouteIfItHasRestarted` | It demanded that a restart lose an acknowledged take. It now does so only on an empty disk, and a new test demands that the take is kept otherwise. |
| `Arming.ANearCueDoesNotWait...` and `LaterTakesKeepTheirOrder...` | They required a later take to wait for the armed salvo. They now require it to cut first, and the salvo's route to be `replaced` and not undo it. |
| judge: `ARouteIsNeverEarlierThanItsSalvo` | Stricter: the one case that it allowed is now charged. A withdrawn take's frame may move back to a pick only from a later frame that an answer gave. |
| `seed-54000019221` and `seed-1799583000009850` have seed 2 | Picked again so that the open bugs still show, as they do on 1 and 4 of 14 seeds. Their old seeds pass, since salvos' timing has moved. |

## Read after 2cfae6f8

A model that wrote none of them read the changes up to 5098214c. It ran the seeds and the drill that it names, on builds of branches close to that commit. The rest is by reading.

### Looser, with no good reason

| Change | Verdict |
|---|---|
| `scripts/soak` (not declared) | Every seed from 9,000,000,000,000 draws regions, and the soak begins at the time in microseconds. So its 20,000 seeds have **one theme**, with no clock or disk faults, picks, twins or fallbacks. With such a seed, `search --theme plain` never ends. |
| `search-twins` has 30 seeds, where its draft had 60 (not declared) | It stops just before the first that fails. 5 of the 30 that were dropped fail: three on P1, one on P2 and one on P6. The known issues have their kinds. |
| judge: `twins_differ` (not declared) | An old source past a cut breaks P2, which assumes nothing of timing. The judge counts it as a lost frame, and excuses it for 1 s after a fault near either twin or on either plane. Without its `clean_share`, `twin-hears-late` has 7 such frames and **passes**. |
| judge: a first answer of `replaced` | Any other take of that level that was sent earlier and is not placed before it excuses the loss, even a cue for hours later, or a cancelled one. It should be an immediate take that was under way too, as `Take::precedes` demands. The linearizer asks for no other take at all. |
| judge: a withdrawn take's frame may move to its bound | P2 allows that of a cut-off node that fired it. The judge asks only for words in the `reason`, and its own test passes with no fault. The independent check still charges it. |
| `search-cues` starts at 500000633 | The range was moved past a failure. Of the old 45 seeds only 500000632 fails, and it is kept as a known issue. The other 44 pass, and are no longer run. |
| `hundred-larkspurs` has no breakaways (not declared here) | Its workload was thinned after it failed. The drill says so, and `KnownIssue.two-clocks-across` holds the fault. It is no pass of match day's traffic. |
| `across_check.cpp` | Any mishap nearby excuses a whole salvo's refusal, and its stated cause is not checked. On real processes the `across` limits are skipped with no doubt recorded. |

### The guarantees

| Promise | Verdict |
|---|---|
| P2: a frame that an entry "names or bounds"; P5: an open take fires on its bound | Wider, and as the design has it. A route that is given a frame before its salvo's is a known issue with no test. Seed 16 of `drills.search` fails as `misnamed`. |
| P2: fallbacks | A new kind of cut, only where the plant file asks for it. |
| P1: `replaced` | The text still gives only a missed frame as its cause. A later take now also replaces a route of an open or armed salvo, even one that requires all. |
| Twins | The page does not mention them. They break P1 and P2 by [known issues](../docs/known-issues.md), and a twin that is cut off stops sending while the other has a lease, which P5 does not say. |
| The first sender on a port | Stronger for a guest that restarts. But the row lost "unless it has played there under another `sender_id`", so it reads wider than the product is. |

### Looser for a reason, as strict, or stricter

| Change | Verdict |
|---|---|
| judge: twins' merged tape, `stale`, P5, cancels and put-backs (not declared) | They follow the feature, and change nothing without twins. A lost frame or missed take needs an excuse for both. Sound from one twin beside the other's picture is not judged. |
| judge: fallbacks, and the allowance after a restart | Justified. It is bounded, ends at the first good frame, and four sabotages bite. The wait to return never halves again in the judge, so up to 16 times it is excused. Such frames are unclean, but not `marked`. |
| independent check: `replaced` | Justified. It demands no cut, and takes under way at the same time for every level. No forgery tests it. |
| judge: no route before its salvo; `is_part` | As strict as at 2cfae6f8. |
| Three known issues with other seeds | They still demand the same fault. Their old seeds pass, and are not kept as ordinary tests. |
| `Arming`, `Hedging`, `RecoveryWithoutANode` | They follow documented changes, and the last two are stricter. No test now drains the source of a plain open take. |
| `launch.venue` | As strict on the cable, and it checks more. The old socket heard loopback, so the test was wrong. |
| `cli.Users` | Stricter. |
| `cli.HandOver` | The same demand. It stalls an open, so a write that stalls on an open journal is not covered. |
| `UnheardCue`, `Blemishes` | As strict. `replace` is durable by its contract. |
| `SharedPort`, `NextGuest` | Stricter for two hosts. On one host they now need a `source_ip`, which is an upgrade step. |
| `regions.pml`, and the tests of regions | They follow what was built. Eight switches must fail, where six did. |
| Known issues of `Feed`, `CodedInput`, `Tsl` and the Videohub table (not declared) | Ordinary tests, with the same assertions. |
| A real drill's `wan` turns shared memory off only on its own links (not declared) | The same weather on less CPU, so part of any gain in such a drill comes from the harness. |

## After the nodes' journal

| Test | Change |
|---|---|
| `Life.AStoppedTakeOutlastsTheLeader` | Its timing was changed after it failed: the cancel comes 5 ms later, with the same assertions. It needs a cancel that is too near to withdraw the take, and had one by chance. It now came 87 µs before that limit, so `withdrawn` was right. `SoDoesOneThatIsStoppedAtOnce` keeps the old timing and the final assertions, and takes either state on the way. |
| `KnownIssue.saturated-host` | Its seed is 9, since seed 1 began to pass. The bug is **not fixed**: seeds 3, 9, 11 and 16 of 20 fail, where 7 did. |
| `KnownIssue.salvo-past-the-cpus` | Added, on seed 3. The ordinary drill is unchanged, but [7 of 60 seeds fail](shedding-outputs.md#decisions). |

## Read after c9d98743

A model that wrote none of them read the changes up to 01696e7d. It ran nothing.

| Change | Verdict |
|---|---|
| `cold-takes-on-a-narrow-line` (574aa531, not declared) | **Looser, with no good reason.** Its limit of 3 frames over the floor began on the p99, and was moved to the median. Nearly half of its takes may now take any time, and [some take 110 to 150 ms, or a whole link offset](narrow-lines.md#figures). None may fail, and a sabotage is tested. It shows the aim only at the median, and needs a bound on the tail. |
| `FabricOutputOnFallback`, `FabricSourceContent` (not declared) | They fire on the same faults, but are **weaker**: they name nothing, so a second fault raises no new alert, and silencing one source silences all. That satisfies `monitoring.py`, which is unchanged and wants every series served by a well plant. It gains an operator nothing. No test fires either. |
| guarantees: twins "do not yet keep them" | **Looser**, and true: it waives all six promises, where the design exempts nothing. It is justified as a warning, and the judge still holds twins to them. |
| guarantees: `replaced`; the first sender | They now say what the product does. The first is wider, and the second narrows an assumption. |
| `Life.AStoppedTakeOutlastsTheLeader` | As strict, with `SoDoesOneThatIsStoppedAtOnce`. Its timing changed after a failure, but the old timing is kept, and both demand `cancelled` and no cut. Justified. |
| `KnownIssue.saturated-host` | As strict. Seed 9 only shows the open bug, and the run of 20 seeds is unchanged. |
| `salvo-past-the-cpus` | Stricter by its known issue. The ordinary drill passes on its one seed, and nothing bounds the 7 in 60 that fail. |
| Twins' drills | Stricter. Four known issues must now pass, with the same events and limits, and two drills and seven known issues are new. |
| `search-twins`, `search-twins-more` | Stricter: 73 seeds for 30. They skip seed 34 of the range and stop before 74, which are both known issues. So they guard against regressions, and say nothing of the rate, which is about one in thirty. |
| `search-first-cues` | Stricter: it runs the old range's first 38 seeds again. |
| judge: `overtaken` | Stricter: the other take must be immediate, and under way at the same time. No forgery tests that. |
| `across` limits on real processes; `scripts/soak`; the upgrade checks | Stricter. The first make a run `inconclusive`, the soak has its themes back and a search of regions, and four stored folders are added. |
| `Running`, `KeptLog`, `UnheardCue`, `plant.py` | As strict: they only gain hooks for new tests. |

### The eight points that were looser with no good reason

| Point | Now |
|---|---|
| `search-twins` | Dealt with. |
| `search-cues` | Dealt with. |
| `scripts/soak` | Mostly. It still draws **no twins**, which only the 10,000,000,000 seeds from 2,480,000,000,000 have. |
| a first answer of `replaced` | In the judge, yes. The linearizer is unchanged. |
| `across_check.cpp` | Skipped limits now record a doubt. Any mishap nearby still excuses a refusal, whose cause is not checked. |
| `twins_differ` | **No.** It is still a lost frame that can be excused, and no breach of P2. Only a drill's own limits then catch it. |
| a withdrawn take's frame may move to its bound | **No.** |
| `hundred-larkspurs` has no breakaways | **No.** |

## Read after 5102bbfb

A model that wrote none of them read the changes up to dcef2dda. It ran nothing.

| Change | Verdict |
|---|---|
| judge: `false_protection` for twins | **Looser than it need be.** One twin with two good planes makes `both` true of the merged stream. But the other twin now clears the charge even while it is dead, or lossy by another fault. `twins-protection` passes by this change alone. |
| judge: `started_on_stopped` for twins | Looser, and justified: a living twin may have played the take. `twins-stopped-take` passes by this change alone. |
| judge: the label of a frame that neither twin sent | Looser, and justified: no receiver sees it, and an old source that is sent is still charged. |
| `twins-restart-together`, `twins-lack-new-media` | **Weaker.** They expected `undid_later` and `false_history`, and were changed to the charges that they now get. Nobody traced why, so neither fault is known to be gone. |
| judge: `twins_differ` | Stricter: only a lone frame is excused. No test shows that, and P2 allows not even one. |
| judge: a withdrawn take's bound, a cut on a pick, `cut_after_cancel`, undos | As strict. Each uses the frame that the record gives, as P2 does. All but the undo have a test that the fault is still charged. |
| judge: a restart before a fallback | Looser by a frame and 8 ms, and justified: the node was down. |
| judge: a `clear` line's source | Stricter. |
| `heals` | Looser, and justified: P6 forbids `both` where a plane is too slow. A test shows that a plane which stays out is still charged. |
| `across_check.cpp`: a node that starts on a route | Looser, and within P2, since the record gives the frame and the output shows it. Any mishap nearby excuses it, and not only that node's restart. |
| `tenth.toml` is metered | As strict: its drills fetch cold sources as they did before standby was the default. But **none of them now tests that default**, and the search's plants are too small for it. |
| The `wan` tunnel's threads; the judge's readers | The stated weather and the checks are the same. The tunnel adds less loss of its own, so figures from before and after cannot be compared. |
| `NextGuest`, `ARenamedSender`, `nmos_node.RenamedSender` | Looser in what must play, and stricter in what must not. No promise covers it, and the changelog has the upgrade step. Guests in turn from one host to one port are now refused. |
| `OfRoundedPicturesThatAloneDrift` | New, and allows 2 samples where the others allow 1.5. [Truncated timestamps would play 24 samples out](bugs/timestamps-that-the-filter-misreads.md), with no test. Both were muted before. The assumption about a sender's timestamps covers the second. |
| `CoveredDeadSource.FailsACue` (847063f9, not declared) | New, and given a second's wait afterwards. So no test has a source that dies just as its cue is accepted. |
| The packers' order | Looser, and justified: nothing promises an order between streams, and every byte is still compared. |
| `OnOneFrameTheLaterInstantWins`; `OneThatMissedTakes`; `KeptLog`; `cli.Monitoring` | As strict. The first went with its rule, and a test and a model replace it. The alerts name things again. |
| Other known issues that became ordinary; `cold-takes-on-a-narrow-line`; `scripts/soak` | Stricter, with the same events. The p99 is back, and the soak draws twins. |
| guarantees: twins | Stricter, and no promise is weaker. The waiver is gone, though [the search and the full-size run](twins-at-scale.md#figures) still find wrong answers that are not traced. |

### The clocks' new rules

| Change | Can misaligned sound play as `proven`? |
|---|---|
| The limits on testimony in a crowd (ada8f10c) | **Yes, by the code.** They also hold back a witness's word that a link is blind, which has no slip in it. Without that word `find_strays` joins a site that has stepped to the plant, by its dead link. It takes over 128 records, a link under 100 Mbit/s, and a lost message, and lasts until the next repeat, about 0.25 s later. Limiting only `silent` testimony would close it. |
| Outages in one silence are told as one; a blunt link tells of none | Only where no other clock can see the site, which is an assumption. The joined outage is cut short at 1.02 s. |
| The root goes back across links of unstated delay (9aa035a9) | No way was found. It only begins a tenure in more cases, with the same waits and bounds. |

### After that reading

| Change | Why |
|---|---|
| Only testimony of silence is limited in a crowd | The reader's remedy. Its test now demands that word of a blind link is repeated at once. |
| `seed-2100000022428` asks once, and expects `accepted` | That is how it was first written. The 503 came from a known issue that is fixed. |
| `KnownIssue.seed-500000632` has seed 428 | Its own noise no longer shows the bug, but 2 of 700 other seeds do. |

## Read after dcef2dda

Another model that wrote none of them read the later changes, and the three above. It ran nothing, and found no wrong answer that they hide.

| Change | Verdict |
|---|---|
| judge: a refusal for a lifted lock | **Looser than it need be.** P1 allows the case, since two disks were lost and a recovery was forced, and [the manual](../docs/recovery.md#while-a-node-is-away) gives the refusal. But once most disks have been lost, any lock that the output ever had excuses it while its node is held up, even if the unlock survived or came after the recovery. |
| judge: a `clear` line that names a later frame | **Looser than it need be.** The seed's log had the right frames, and a frame too early is still charged. But the rule also holds where no link offset has changed, so nothing now charges a `clear` line whose frame is right and whose time is too early. |
| judge: a change of link offset whose answer was lost; `unseen-change-of-offset` | Looser, and justified: P1 lets an unanswered request take effect. The judge takes the first frame from the plant's `from_ms`, but only towards an offset that was asked for, and holds every frame to it. The drill has the same events, and passes by this change alone. |
| linearizer: a take's place follows the announced link offsets | As strict: each take still has one place. Only a passing drill tests it, and no forgery does. |
| judge: `false_protection` for twins | Stricter: a dead twin no longer clears the charge. One that is lossy by another fault still does. |
| `InACrowdOnlyWordOfSilence` | Stricter for word of a blind link, and as strict for silence. |
| `seed-2100000022428` | Stricter: the first request must be accepted, as in bbde4509. |
| `KnownIssue.seed-500000632` | As strict: the new seed keeps an open bug on show, with the same events and charge. The old seed is not kept as an ordinary drill. |
| `cut` for `resumed` in six tests of power cuts; `IsNotedOnceAFullDiskHasRoom` | Stricter: each take had cut, and the record must now say so. The journal has a second mark, with the same limit on writes. |
| `ALevelThatAiredUnreportedBeforeAKillIsUnconfirmed` | As strict. It now empties the journal, but a new test keeps its old steps and demands three cuts. |
| `OfRoundedPicturesThatAloneDrift`; `CoveredDeadSource` | Stricter: 1.5 samples for 2, and the cue's old timing is back. Three cases of rounding and that cue are known issues. |
| `View.MistakesAreNamed` | As strict, with `ARegionCalledStarIsRefusedOnlyInANewFile`. A stored edition with that name must still open. |
| The upgrade checks; the fixtures of `Bookings` and `FarSources` | Stricter: five stored folders are added, and the bookings' backups now hold locks. |
