# Merging legs before timing

**Problem.** Both legs of an input fed one timing state, so each step of the timestamps had to be blamed on one leg or both, from what the other had done
in the last second. Picture's and sound's steps were then compared, which overruled exact measurements. Each fix added a case, and five tests of
shifted lip sync were still expected to fail.

**Now.** `Leg` follows one sender, `Twins` compares the two, `Legs` passes on the first copy of each packet, and `StepBridge` sees one sender.

## Options

| Choice | Option | Result |
|---|---|---|
| What makes twins | equal sequence numbers, timestamps and payloads | Simplest, but two devices with their own numbering protected each other before, and would not. |
| | **equal payloads, at a constant offset of numbers and timestamps** | Chosen. One rule also covers a step on one leg: the match fails and is found again. It costs a search, at most every 10 ms while there is no match. |
| A twin that is ahead | hold its packets until the leader lacks them | Not built. It needs a copy of every packet and a timer, and the wait comes out of the input buffer. |
| | **pass them on, and take them back if the leader's differ** | Chosen. The leader's copy comes before the content is due, so nothing wrong airs. In 12 cases of parting, at most 2 frames were marked. |
| Skew | measure it from the leader | By reasoning, it adds up each time that a path slows and recovers, and then looks like drift. |
| | **take off only the slower leg's, by the least in 500 ms** | Chosen. A step just after a failover is then judged as before it. |
| Steps of picture and sound | compare them always | The old rule. It shifted lip sync after unlike steps. |
| | never | A step of both then shifts it for good if a stall makes the sound's look like a pause, or if it is 1 to 2 ms. |
| | **share one only if it is the same size in both, and one could not measure it** | Chosen. Two measured steps are never revised. |

A locked stream now takes off a step forward too. Believing it moved lip sync whenever only one stream stepped.

## A sender at a new address

Address and port were part of a sender's identity, to keep out a second sender with the same SSRC. So a NAT's new port was a restart, which forgot the
sender's reports and put lip sync 68 ms out. Waiting for the old address to fall silent would mark an input buffer's worth of frames. So a packet
whose SSRC, number and time run on is believed at once. If both addresses then send one number, they are two senders: the newcomer's content is taken back
before it is due, and it must wait for silence like any other.

## Skipped numbers

A sender that skips 20 numbers in an outage sends the headers of one that steps back 20 ms. The numbers were believed whenever they were within an eighth of the gap,
so skips of up to about 100 shifted lip sync. Only arrival tells the two apart, and only one way: a packet can be late for many reasons, but is never early.

| Option | Result |
|---|---|
| believe the timestamps after any gap | Not built. It misses every small step in a loss, which `Step.DuringALossIsSeen` forbids. |
| judge by the first packet's arrival | Right on a quiet path. But a queue after the outage makes a skip look like a step. |
| **do that, and put a step back on trial for 120 ms** | Chosen. At 250 ms, 1 of 3,000 seeds marked a frame on two legs that one leg played, 405 ms after a step. Nothing plays meanwhile, and one packet on time undoes the step. Plain loss is never on trial, since its numbers and timestamps agree. |

A slower leg that skipped seemed to be ahead of its twin, so its old packets were passed on as new, and looked like a step back. The twin holds the fact: it has
brought the same packet under a number in the gap. The first eight packets after a gap are looked for there. This at first took two equal packets in one frame of data for a skip.

## A step that fits the arrivals better

A picture that comes 80 ms late and steps forward 80 ms sends the packets of a punctual one whose wrong timestamps are put right. Believing the step, as we did,
is wrong for the first. Taking it off is wrong for the second, and no test noticed when we tried that. So the sound is marked in both, until the stream that stepped starts afresh or the two agree again.
The cost is a mute that needs an operator, where one of the two used to play rightly.

## What failed

- **"Twins share packets."** A test sends each packet on one leg only, in turn, and no comparison was ever possible. Legs that run on from each other now match too.
- That rule then took a leg numbered one higher for the next packet. The same payload under the same timestamp is now excluded.
- **The leader kept the lead for good.** Picture and sound could then follow different devices when the legs parted. The first leg now takes it back.
- **A locked leader with a wrong clock** would have been matched at an offset, and so have kept out its good twin. Its packets are now refused before the merge.
- Drawn steps found an older fault, in 12 of 1,500 seeds. The three frames before a small step of the picture is taken off seemed early, and set the usual arrival.
  A second small step was then taken for a new phase. None of 2,500 seeds shows it now.
- **It is not smaller.** `ForeignStream` fell from about 1,250 lines to 520, but the input side as a whole grew by about an eighth. Offsets, new addresses and legs that lose in turn are the difference.

`Drawn.TwoLegsPlayWhatOneWouldGivenTheMergedPackets` compares the two inputs frame by frame. They may differ only in which frames they mark at a step,
since a packet that fills a gap from before a step is not used. `FABRIC_EDGE_SEEDS` sets how many seeds it draws. Each drawn test passed 3,000.
Two early failures were faults of the draw: a slow leg that missed a locked input's two frames of buffer, and a locked step of over a second, which a lock refuses.

A packet costs no more than before. These are nanoseconds in `on_rtp` for each packet of the stream, as the best of five runs on a shared machine:

| | One leg, before | Now | Two legs, before | Now |
|---|---|---|---|---|
| stereo sound | 162 | 108 | 444 | 278 |
| 720p50 | 289 | 201 | 450 | 397 |

## What cannot be measured

**Streams that only arrival relates.** Take a sender whose picture is captured 400 ms earlier and delayed by 400 ms, with timestamps that start at a
random number. Every packet, and its arrival, is that of a punctual sender with another random number. Muting both would silence the manual's GStreamer example, which sends
no reports. So they play as `assumed`, and `sync_by_arrival = false` mutes them for a source that must never be out.

**Which of two senders is meant.** A true second leg, with a stray that reaches the first later, sends the same packets as a wrongly patched second leg
with the true sender coming late. Believing the first leg let any stray take an input over. Muting both would let any stray stop it. So what plays stays on
air, with an alarm. A `source_ip` settles it, and so does the first leg if both senders are first heard within half a second.

**Whether a sender's first timestamps were right.** Every step is either a fault or a correction, and the packets are the same. Marking them all would end the sound
at any step of one stream, so the first relation that plays is kept unless arrival speaks against it. A relation that the buffers cannot hold has never played. The step that ends it is believed,
as a new sender with those timestamps would be.

**A skip on a path that slows by as much.** Its packets, and their arrival, are those of a step back on an unchanged path, which is promised to play in step. The reading that needs the smaller change of path is taken.
