# Merging the work that was set aside

Release 0.8.0 (99391646) added 35,000 lines of fixes to 0.7.0. [The work that was set aside](set-aside-work.md) (a124d363) added 48,000 lines of features and speed to the same base.
Run in turn, the second played Larkspur on 8.2 cores against 11.5, and failed 17% of big salvos on 44 machines against 55%. Everything that follows needs both.

## How to join them

| Option | Verdict |
|---|---|
| Carry the features over one at a time | Channels in `FlowId`, the paged catalog, moving link offsets and the split leader cross every layer. Only gateways and panels come away whole. |
| Make 0.8.0's fixes again on a124d363 | It is the same merge, with no tool to say what has been missed. |
| **One merge, with a124d363's structure and 0.8.0's behaviour** | Chosen. It had 209 conflicted files, and was divided by layer. |

The conflicts were the small part. a124d363 had copied 0.7.0's code into new files, so taking its side of a hunk lost a fix with no sign. So each line that 0.8.0 added to `src/` was looked for in the result.
The manual went the other way round: a124d363's pages were 41,000 words against 71,000, so 0.8.0's changes were written into them.

## Clashes that no tool reported

| Kind | Cases |
|---|---|
| Both sides raised one number to the same value | the sizes of two PTP messages, the wire protocol, the stored format, a field of the hand-over, and the hand-over's version |
| 0.8.0 compared flows whole, and a routed flow now has channels in its high bits | the as-run log's names, strays in `apply` and drains, protection, spares that cues and saves await, a restore's locks, the judge |
| 0.8.0 took a link offset for fixed | the times of removals and of outages, and [a lost cue](bugs/lost-cue-ignores-a-new-link-offset.md) |
| A fix guarded one way in, and there was now another | a panel's press had no age; IS-08 had no doubted activations; compressed pictures had no allowance for a creeping phase; outputs with threads were not copied at a hand-over |
| A replay rule had changed with no gate | two now hang on `AdoptEntry.redates_salvos` and `SettleEntry.trusts_from`, since each cures a wrong record. The gate `thorough` had been removed, and is back for logs of format 3 |

A rehearsal had listed most of these. The hand-over's version, `thorough`, and most of the fourth row were found only by reading the merged code. [The seeded search](crossing-features.md) found the rest.

## Bugs that both sides had fixed

| Subject | Kept | Why |
|---|---|---|
| adoption, withdrawals, the as-run log | 0.8.0's | They are later, and guard what a stored log replays to. |
| a slip for drift | 0.8.0's | The other moved sound with no mark. |
| a delay in one direction; a link that has just gone down | a124d363's | It judges the route's own links, and cures a known issue. |
| a plane that relapses | 0.8.0's doubt, with repair lifting only stray losses | One doubt could not tell those from repeated outages, so `flapping_until` records which it is. |
| a link too noisy to show one sample | both | 0.8.0 voided every confirmation there, which muted 1,000 of 1,000 frames under a `tolerance`. The gate now voids only narrow stamps. |
| a fetch over a lossy link | arming, and [time to mend](time-to-mend.md#beside-arming) where a salvo cannot be armed | With both, a take took 310 ms against 112. |
| a device on a new source port after a restore | a124d363's | It cannot be told from a later device, so it is silent until it registers. |
| floods | both | One is by user under strain, and the other by the size of salvos. |

## Dropped

- **Locks in steps.** They put stored state inside the most mended rules, to save 0.2 s on a lock of 48,000 salvos.
- **[Forwarding in the kernel](kernel-forwarding.md) as the default.**
- **Expected failures that try other seeds** until one shows the bug. Each now names its seed.
- **1 ms between the clocks of any foreign streams.** 0.8.0 plays them on evidence, which that would spoil, so it holds only with `sync_by_arrival`.

## Wrong guesses

- That arming could replace the time to mend everywhere. A cue is never armed, and one in 72 split at 5% loss. A reader who had written none of it found that.
- That 4 mutes in 48 runs behind a plane with 0.5% loss, against 0 and 1, were a regression. At 2% loss the three builds had 30, 29 and 32 seconds with marks, of 5,000.
- That clock messages must stay on sockets, since a hand-over moves them between a pipe and a socket. The two differ by about 1 us, within the filter's dead band, and 48 real hand-overs marked no frame.
- That a new link could not mute a route, so that `apply` need try two-clock routes only when one goes. It can move the clocks' root.
