# Crossing the features in the seeded search

Channel maps, compressed pictures, armed salvos and moving link offsets had each been searched alone. Seeds from 2,000,000,000,000 now draw each half of the time, whatever the theme.

Drawing them is not enough. A salvo is armed for about 10 ms, so one at a random time seldom meets anything. The pen notes when a story's requests and failures come, and armed salvos are sent
just before those, half of them to a slow node. An offset starts to move 2 s after it is asked to, when most stories are over, so such a seed starts its story 2 s later.

## Do they meet?

Seeds of the 400 from 2100000200000 that are not `clocks`, counted from their traces. For arming, a build with two more lines of trace showed when the leader held a salvo.

| | In all | Lock | Cancel | Failover | Edition | Recovery | Restore |
|---|---|---|---|---|---|---|---|
| Any seed | 400 | 103 | 241 | 162 | 38 | 23 | 18 |
| Mapped sound plays in it | 175 | 57 | 117 | 73 | 10 | 13 | 8 |
| Its pictures are compressed | 182 | 55 | 113 | 78 | 20 | 9 | 4 |
| An offset is moving at that instant | 187 | 28 | 78 | 50 | 8 | 2 | 5 |
| A salvo is armed at that instant | 227 | 24 | 63 | 54 | 4 | 0 | 0 |

In 35 of the 54 the leader died, and in the rest it was paused or cut off. No salvo was armed at a recovery or restore: a registry that needs one refuses takes, and the two themes that
restore a sound registry say what must play, so they get no more salvos.

## What was taken out

The first version aimed at every event, and blamed the plant for three things that it did right:

- A take that is accepted as most disks are lost may be lost with them.
- A restore undoes a take that came after its backup.
- Of two changes to the plant at one moment, one is refused.

No feature is aimed at those moments now.

## What it found

- [An outage logged twice](bugs/outage-logged-twice-beside-an-offset-change.md), and [a gap that the log hid](bugs/lost-edition-hid-a-gap-in-the-as-run-log.md).
- [A resend that was rejected after it had aired](bugs/resend-rejected-before-the-copy.md), and [a refusal for the wrong cause](bugs/refused-for-no-contact-behind-a-lost-edition.md).
- [A root from across a long link](bugs/root-taken-from-across-a-long-link.md), and [a flaw of the test signal](bugs/test-signal-fields-differ-in-a-hand-over.md).
- [A lock that stopped part of a cue](bugs/copied-heading-hid-a-lost-take.md).
- The judge ignored the second of two changes of an offset that began on one frame, and the first if its answer came last.
- [A restore that stranded the nodes](bugs/restore-stranded-nodes-on-a-later-edition.md).
- [Two locks that split a salvo](bugs/locks-that-split-a-whole-salvo.md).
- [An offset that jumps](bugs/offset-jumps-when-it-is-heard-late.md), which was most of the seeds that failed.

A seed costs about 0.45 s of CPU.

## Twenty thousand fresh seeds

`fabric-lab search --first 3100000000000 --seeds 20000` took 320 s on 32 cores, at 573b3422. 36 seeds failed. Before the fixes above, 82 of about 15,550 had, and 17 of those gave a wrong answer.

| First violation | Seeds | Traced |
|---|---|---|
| `lost_frames` | 18 | no |
| `protection_not_restored`, `not_healed` | 7, 4 | no |
| `muted` | 5 | no |
| `not_live`: outputs that play show `stale` for 5 s | 1 | `KnownIssue.old-disks-lack-an-edition` |
| `mislabelled`: the judge never saw one change of offset | 1 | `unseen-change-of-offset`, since fixed |

Two seeds of a search of the recovery themes alone gave a cue's frame one late. That was fixed after this run.

## With users, venues, shedding and control by the links

Of 20,000 seeds from 1799583000000000, 43 failed, where 36 of another 20,000 had before those came. None was misaligned, falsely live or lost.
The charges were 21 of lost frames, 10 of protection not restored, 6 of not healing, 3 of muting, 2 of unfounded refusals and 1 of a split salvo. None was traced.
The last three are kept as known issues. Two of them fail at d679f30e too, and the refusal for a full link, seed 1799583000009850, does not.
