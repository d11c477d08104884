# Salvos across regions

## The problem

Each [region](regions.md) has its own log, and must switch while the others are cut off. A salvo with destinations in several must still cut on one frame, be durable once acknowledged, and be decided once.
The target, at three hubs 60 to 90 ms apart there and back, is two round trips and three frames: 240 ms. A hub's own takes must stay within two frames.

## Options

Only the last was built. The others' figures are counts of one-way trips of 45 ms, for an operator who is not at the home.

| Option | Warm; cold and `all` | Verdict |
|---|---|---|
| The first replica names a frame by forecast, and sends each region a cue | 3; cannot | It does not know what is warm elsewhere, so every salvo pays for a cold fetch. Two sendings through two regions name two frames |
| Every region sends its vote to every other, and each takes the latest | 2; 4 | The quickest. But leaving a silent region out needs one log to say so, and so does deciding an id once |
| The part is an [open take](picking.md) that does not fire at its bound, and any replica passes the frame to the nodes | 4; 5 | It would also survive a region's loss of its leader. But later takes would queue behind a take whose frame another region must give, and every rule of picks would need a second case |
| The first design: answer once the home has logged the decision | 4; 6 | A part that is refused or late would contradict an answer already given |
| **Each region logs a vote and holds its part. The home logs the frame. Each logs its part as a cue, and only then is the client answered** | 4; 5 | Chosen. The nodes and the take's states are unchanged |

## The design

[The manual](../docs/regions.md#a-salvo-across-regions) has the steps, and what a partition at each does. `control/span.proto` has the messages, and `models/regions.pml` the model: 1.3 million states, and eight rules that each break it when taken out.

- **A vote is an entry** that changes no state. Answers come only from the log, so any replica can take the question, and the next leader knows what was promised. Only the hold on media and capacity is lost with a leader, and the part is then planned afresh.
- **The decision is the home's own part,** with the others' attached. So it has an id's rules for nothing: one decision, resends, a change of leader.
- **The home's leader names the frame,** and not the replica that gathered the votes. Whatever holds the decision up then delays all regions alike.
- **The ways are measured** by each vote, since all regions keep one time. The longer of there and back counts, with the time that the request took to read.
- **Everything urgent goes to all of a region's replicas at once.** Each replica at home also tells one replica of each region, and goes on for a minute (`Courier`). The replica that took the request asks the regions too, so that fetches start a trip sooner.
- **A part that never came is logged as refused** by whoever needs it stopped. The id is then used up there, so no clock is needed to know that it will never cut.
- **A held part yields** (`later_takes.h`). The other way to keep one replica's order was for later takes to wait for the salvo, and so for a region that may be cut off.
  Two salvos across regions are ordered by frame and then by when they were asked, which every region sees alike.
- **A cancel carries the time at which it was sent,** and every region judges by that whether it is too late.

## Figures

`three-hubs-across`, simulated on seeds 1 to 6: 291 salvos of four or six routes, from operators in every hub, beside each hub's own takes. None was refused or split. Times are from the sending to the last output's new frame, in ms.

| | Salvos | Median, by seed | Slowest |
|---|---|---|---|
| `any`, own hub's sources | 79 | 165 to 194 | 213 |
| `all`, own hub's sources | 97 | 175 to 199 | 218 |
| `any`, with other hubs' sources | 47 | 160 to 197 | 213 |
| `all`, with other hubs' sources | 68 | 200 to 208 | **259** |
| a hub's own single takes, on other destinations | 1,086 | | 29 |

`three-hubs-across-mishaps`, on seeds 1 to 10, has 969 salvos, cues and cancels on the destinations that the hubs' own takes use. About every 5 s a hub is cut off, or its leader killed or frozen, at a step that the seed draws.
No promise was broken. 62 were refused, 30 left a region out, and 6 had a region cut late, each beside a fault that accounts for it. The slowest own take took 85 ms: one whose destination has a part logged waits for that frame, and leaders were being lost.

After the changes to picking were merged, fresh seeds gave the same. Seeds 7 to 10 of the first drill had 190 salvos, the slowest at 213 ms, or 243 for `all` with other hubs' sources. Seeds 11 to 34 of the second had 2,291, with no promise broken:
172 refused, 58 with a region left out, and 13 with one late. The slowest own take took 193 ms. On three seeds a salvo took over 4 s beside a fault. Those were not traced, but 4 s is the lab's wait for a frozen replica.

The first drill also passed once as real processes on one machine. There the tie lines are delayed but HTTP is not, so its times (42 ms at most, and 139 with far sources) say only what the processes add. No salvo of more than six routes has been timed.

## What stands in the way

A salvo that requires all and takes a cold source from the farthest hub makes five trips: the part, the join, the media, the vote and the decision. That is 225 ms before any commit or frame.
A head start across the tie line would save one or two of them, and votes sent to every region another. Warm salvos from a hub that is not the home make four, and would make three if each region sent its vote straight to the home.
That was left out because the decision would then need a second connection while the first was still busy, and a handshake that nobody had measured would make the part late.

## Wrong guesses

- **That a cancel which is too near needs no more thought.** The leader looks again at a cue that is closing, and withdraws it if its own nodes can still be reached. The region nearest the canceller then stopped, and the rest cut.
- **That a cancel which overtakes the decision only calls off the home's hold.** It also marked the other regions' holds, which then allowed time for it, and so logged their parts late. The drill found this on four of eight seeds.
- **That a salvo could wait in each region for the one before it.** That cost a round trip whenever two shared a destination, and 298 ms at worst. The home now orders those that are its own.
- **That a home's `unknown` was worth asking its other replicas about.** It is about a third region, and three tries took 9 s.

## An independent check

A model that wrote none of this tested a release build of 0.9.0 against the manual. The plant was `tests/regions/compass.toml` with wider tie lines: 19 real processes, on four CPUs that up to four such plants shared.
Nine clients sent takes, salvos across regions, cues, resends, cancels, undos and locks to replicas drawn at random. Every few seconds a leader, a router or a region was killed, a leader or a region frozen, or a region cut off one way or both.
The kernel had no netem, so in three runs a Python relay delayed HTTP between regions by 30 ms each way. Two had no relay and no delay. The check read every ring, and it caught a cut that was moved by one frame in a copy of a record.

| Five runs, of 50 to 100 s, with 86 faults | |
|---|---|
| salvos and undos; those across regions | 2,456; 1,939 |
| frames read; torn, or from a source that the record does not explain | 237,819; none |
| acknowledged salvos lost; resends that cut twice; rejected routes that cut; cuts through a lock | none |
| `require: all` with some routes rejected and others cut | none |
| `live` rows; false ones; lists that lacked a region | 17,240; none; none |
| salvos that cut on more than one frame, each marked `renamed` | 32. At least 7 had no fault beside them, all in runs with the relay |
| salvos that a cancel or a lock stopped only in part, as their look-ups say | 17. That includes locks on cues that did not require all, which is right. One cancel, sent 380 ms ahead, missed a region with no fault put in, while requests were taking 0.7 s |
| as-run lines later than the look-up's frame | 10, each where a node was killed or frozen over that frame |

Single cases also held. A decision and a cancel each outlived the killing of every replica that knew of them. A late part yielded to a take made meanwhile, even after a restart, and was rejected after a minute.
A cancel or a lock reached a third region while the home was cut off. A revocation stopped every part of a cue. A replica that started while a region was out listed it as `stale`.

These faults were found. Each was shown by a script that passes when the trigger is left out. The causes are from reading the code.

| Trigger | What happened | Likely cause |
|---|---|---|
| A user may take none of the home's routes, but some in another region | 403 `rejected`, yet the other region cut | `Home::ask_parts` returns the home's own 403, though the decision is logged |
| A user cancels another's cue, or locks part of one that requires all, and may switch only one region's part | Every part was stopped. Within one region that is refused | Each region judges its own part, and `Courier` then stops the rest in no user's name |
| A user locks destinations in two regions, and may not switch one | 201 with `rejected` 0, and no word of the one left unlocked | `join_edits` drops a refusal that has no routes |
| A saved salvo is deleted while its fire is `unknown` | The resend was `accepted`, with the home's routes alone, and a region had not cut | `fire_here` goes by the saved salvo, and not by the id's record |
| Two salvos with one id have different homes | A look-up gave either, by replica, and not 409 | `seek` takes the first home that answers |
| A name is saved again without its first region | Both copies stayed, and the old one still fired | Only the new keeper is told |
| The home's replicas restart after 180 salvos, with the relay | About 1,000 new connections a second. Salvos between the other two regions were refused for all 16 s that were watched | `Courier` repeats every recent decision at once, and each timeout costs a connection |
| A region of three replicas is silent | A take for it was answered after 10.5 s | `Envoy::try_next` waits 3.5 s for each in turn |

The storm needs a way between regions that is slow to make connections, as the relay was. Without it, a restart after 1,200 salvos made 36,000 connections in 4 s, and nothing was refused.
With it, the regions in one random run could not reach each other for about 35 s after the last cut had ended, and a part cut 47 s late. The three runs with the relay sent far fewer salvos, probably for this reason.

Not tested: salvos of more than four routes, old or empty disks, `apply` under faults, the event stream, and named users beside faults.

## What was done about them

Reading the code bore out each likely cause. `tests/regions/spanning_test.cpp` has a simulated test of each.

| Fault | Change | Why, and the cost |
|---|---|---|
| 403, yet a region cut | Any logged decision is answered for by all its parts | The home's own 403 was taken for a refusal to cancel, which has no record |
| A limited user stopped all parts | Each part is logged with the others' destinations, and `check_stop` judges those too | Asking the home first would lose the cancel that works while the home is cut off. A user's name on the courier's stop would leave a salvo half stopped. Every region now stores every name of the salvo |
| A lock hid a refusal | The refused region's destinations are listed as `rejected` | The others stay locked, since no region waits for another's word on a lock |
| A resent fire lost its parts | A resend that meets a part's record is answered by a look-up at its home | Looking for the record first would miss one that the replica had yet to apply |
| One id, two homes | A look-up and an undo wait for every region | A silent region now delays them, by 1 s for each of its replicas at first and then by 1 s. A cancel still waits only for the home that it finds first |
| Two copies of a name | A save that names no region gets 409 if another region keeps the name, and its keeper does not | Moving it takes two logs, and could delete a region's own salvo of that name. A region that cannot be reached is passed over, after the same wait |
| The storm | A courier has at most 16 errands under way to a region: stops first, then the latest | At 90 ms there and back that is about 180 a second. The replica that answers the client tells the regions itself, with no such bound |

On real processes the check's scripts for the first six faults now pass, but for the save's, which expects the old copy to be replaced and gets the 409.
In one run of the storm's, the restart after 180 salvos made 410 connections at first and at most 11 a second after, and no salvo was refused. The random runs were not repeated.

One is open, with a test that is expected to fail. **A silent region's replicas are still asked in turn.** Asking all at once would have a first sending answered as `resent`, and `Envoy` has no timer by which to ask the others later.

A part did not know that another overrides a lock, so it let a user cancel who has no right to override. A vote now says which routes do, and each part is logged with that.

A drill's limits on `across` were dropped in silence on real processes, where nothing delays HTTP between regions. Such a run is now `inconclusive`, and says why.

## Limits

- A region that loses its leader between its vote and its part cuts late, as the record says.
- A vote's hold on capacity, and its delay of locks, end after 3.4 s and 0.6 s. A part that comes later may be refused, though the salvo required all and the others have cut. The answer then says which region refused it.
- A look-up or cancel still goes to every region, since nothing in an id says where it is. A cancel waits for no other once one has named the home.

## The rules in detail

1. Each region checks its part, has its nodes fetch, and votes. With `"require": "all"` and no `frame`, it first waits up to 1.2 s for its nodes to be ready.
2. The home logs the decision: the frame, and the regions that voted within 0.9 s of that. One that was silent last time has 0.35 s, unless all are required.
3. Each region logs its part. Every replica at home repeats the decision until they have, for up to a minute after the frame. A part that is not logged by then is rejected.

A region that is cut off between its vote and its part splits even a salvo that requires all: all were ready, and no protocol can do better. The home's loss of one replica delays all regions alike.
Once a part is logged, a take for the same destination cuts after it.
