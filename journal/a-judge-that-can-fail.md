# A judge that can fail

## The problem

Five things showed that the judge passed plants that it should not have.

| What was tried | What the judge said |
|---|---|
| a real plant whose source nodes were frozen for 1.5 s in every 2 s: 40% clean, every salvo failed | `passed`. Limits bound only simulations, and no mute lasted 2 s |
| a registry that rejects every take | nothing: a rejected take was only a slow one |
| a delay on any link, and a clock mute on any route | excused, for 10 s |
| a take that went on air through a lock | nothing: it did not read locks |
| an undo | `wrong_source`, whether the undo was right or wrong |

Each has the same root. The judge checked that nothing *bad was output*, and took the registry's and the host's word for why something good was not.

## Real runs: three outcomes

Binding the limits alone makes every drill fail on a shared machine, and people then stop reading it. Three ways to tell the host's fault from ours:

| Option | Why not, or why |
|---|---|
| any stall makes a missed limit inconclusive | A busy machine stalls many times a second, so the frozen plant above could never fail |
| a threshold on the share of time stalled | One 50 ms stall in a minute breaks a limit of 99.999%, and no threshold knows that |
| **work the figures out twice** | The second time, a frame or take that a stall overlapped counts as perfect. A limit missed even then is ours |

The second set is in the report as `but_for_stalls`, with the same names, so one lookup serves any limit. A stall's aftermath (five times its
length, 2 s at most) is a guess at backlog and clocks measured again, not a measurement. A wrong guess can only turn `failed` into `inconclusive` or back, never into `passed`.

A drill with no limits would still have passed at 40%, so real runs get one by default: 1% of frames lost with no fault. Zero would be truer to P3, but
Larkspur loses a few frames in a million on a quiet host, and a drill's own limits say so more exactly.

Watching for stalls now runs in every real drill with `--timing judge`, not only in those with events. Its cost to a benchmark has not been measured.

## Refusals

The reply has no code for a route's cause, only words. Adding a code would have been neater, but the judge would then check the code while the
operator reads the words, and the two can part. So it matches the words, and a reason that it does not know fails the drill. Each cause is confirmed from
what the judge has for itself. Some are loose: capacity is held only to "all flows that anyone has asked for would not fit that link", since the exact sum would be a second copy of admission.

## Undo

An undo's answer does not say what it cuts to, and reading that from the history would trust the thing under test. The judge takes it from its own tape:
what was output just before the undone salvo's frame. The first search with this found undo airing a source that had never played in about 1.5% of all seeds. Most
were not the known case, a take that missed, but two takes on one frame with no fault at all. The same cause made the history say `cut` for the beaten take in
601 of 1,429 seeds.

## Excuses

A clock mute is now excused only by a fault on the route's *clock ways*: its source nodes, and the shortest ways from their neighbours to each other and to
the likely roots. The judge does not run the election, so once a router on those ways has failed it allows any router. The times were 10 s for everything. They are now
3 s for a clock and 4 s for a restarted node, plus ten round trips. I expected the search to need them longer. It did not, and one drill did: a host clock
is believed again only after 5 s, as the manual says, so that is added for host clocks alone.

## One clock's skew

The first audio block of a frame takes its true time from the picture's, because at 29.97 it starts up to 1 ms later and the clock may turn in between. The judge compared only those two,
so on one clock it compared a number with itself. Timing that block by itself would call a turning clock misaligned (4% of 1 ms is two samples). So the judge now also reads the frame's last block,
which is timed by itself, and excuses that only near a fault. `FABRIC_SABOTAGE=audio-is-taken-late` takes audio 50 us late everywhere but in that copied block, and is found.
The check at once found something real: across a 300 ms link with perfect oscillators, the far clock swung by over 1,000 ppm with no fault.

## The search's themes

Drawing locks, undos and old disks into the one big mix would have changed every seed, and would seldom line up the three or four events that each story needs.
So half of the seeds are a plain mix, and the rest add one theme, chosen by dice of its own.

Once the first fixes to takes and clocks were in, 20 of 5,000 fresh seeds failed (100000 on): 12 gave a wrong `from` in the history, 3 had one misaligned frame after
overlapping joint steps, 4 muted for too long, and in one an undo set levels that its salvo had not. Two of an earlier 1,500 were the judge's own false alarm: a take that has cut
may still be withdrawn if a fault kept its report from the registry, and the judge looked for faults only before the cut.
