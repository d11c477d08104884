# Believing a foreign sender only as far as its stream bears it out

**Problem.** The [first design](foreign-streams.md) took each field of a packet or report at its word, one at a time. Scripted senders showed what that cost:

| Sender | Result |
|---|---|
| locked, with one packet of sound stamped 0.4 s ahead | the node aborted |
| a picture 120 ms behind its sound, with true timestamps | lip sync lost, unmarked: clocks over 100 ms apart were taken to be unrelated |
| a step of 500 ms, which is 12.5 frames | the picture went to the nearest frame and the sound did not |
| locked, with pictures 15 ms off the grid | 720 samples out, and `proven` |

The four have one root. A packet has three witnesses to its place (timestamp, sequence number and arrival), and only the first was asked.

## Telling a step from what looks like one

| Event | Timestamp | Sequence number | Arrival |
|---|---|---|---|
| loss, reordering, a repeat | jumps | jumps to match | anything |
| a pause | jumps | runs on | jumps to match |
| a stall, or a slower path | runs on | runs on | jumps |
| a step of the sender's clock | jumps | runs on, or starts again | runs on |

Only the last is a step. Options for it, compared by reasoning:

| Option | Trouble |
|---|---|
| file by timestamps, as before | right only if every stream steps, and by whole frames |
| start the stream again | loses a buffer of content. Until the other stream steps too, the two are related wrongly, so it needs a rule for muting as well |
| take the step off all later timestamps | none found: content keeps its place, whichever streams step and whenever |

The last was chosen. What remains is a step in one stream alone, where either the old timestamps were wrong or the new ones are. Nothing in the stream
settles that, so the relation that fits the arrivals better by over a frame wins. A late picture and a lone step that happens to cancel it would fool this.

**A wrong guess.** The second packet after a step was first judged like any other. Its sequence number, two on from the last good one, "accounted for" a step
of 5 ms or of one frame, so those passed as loss, and lip sync was out by the step. A packet that continues the stray before it now confirms it, whatever else it might be.
The same looseness came back in one of 8,000 drawn senders (seed 1380, a step of 61 ms). The match is now close for pictures and even packets of sound, and loose
only for data and for senders such as ffmpeg whose packets differ in size. All 8,000 then passed.

## Ranking the evidence for lip sync

Reports used to outrank timestamps, and each new one moved the sound at once. But timestamps from the epoch are exact, and reports are good to a millisecond at best,
so they now come second. A change needs both streams to report again, because a step of the sender's wall clock reaches one stream's reports seconds before the other's.

A 90 kHz and a 48 kHz timestamp of one clock differ by a multiple of 2^32 / 720,000 = 5,965 s, however often they have wrapped. That finds a free-running
grandmaster's streams with no reports. Random timestamps pass the test once in about 8,000 starts with the default buffer, and are then out by up to 360 ms.
A window of 2 s would let such streams be muted when they are too far apart, but would mute one random sender in 1,500. So beyond the window they fall back to arrival, unmarked.

Reports that part the streams by more than the buffers hold cannot be told from a picture that really is that late. They used to be ignored. Up to 2 s, the largest
input buffer, the sound is now muted, since that is never wrong and `why` can give a remedy.

Timestamps from the epoch can lie slowly too, as when a sender reads the time once and then counts on its own crystal. Paths change suddenly and clocks do not, so
only parting of under 5 ms in half a second counts as drift. Enough of it disqualifies the timestamps until a stream starts again.

## Marking a slip

A frame synchroniser repeats a picture and says nothing. Keeping the picture and muting only the sound was considered, but a destination that takes only the picture
would then show a repeat as clean. So every level has one empty frame. Where the sender is slow, that stands in for the repeat, and no content is lost.

## Locked senders

The declaration cannot be proved, but three things disprove it: a packet that comes before its own timestamp, a picture off the grid, and a step. An off-grid picture
could have been refused, or played as `assumed` with its sound left where it was. Moving the sound by the same phase costs nothing, and keeps lip sync to the sample.

**A wrong guess.** The first check for early packets refused every second field of a sender that sends whole frames at once, as ffmpeg does. A second field may be half a frame early.

## Legs

Pictures were whole when enough bytes had come, with repeats found by sequence number. Legs that number their packets differently would count rows twice, and
tear the picture. A picture is now whole when its rows cover it, which also drops 8 KiB a frame of bookkeeping and the limit of 65,536 packets.
Data has no such geometry, so each SSRC keeps its own frames. Interlaced data now needs its second field once the sender has shown one, unless the next frame's numbers
leave no gap. The test tries all 4,096 losses among three frames.

## Real senders

ffmpeg 5.1 and GStreamer 1.22 sent for 14 s each, on a machine with a load average of about 35. Frames marked, of the last 12 s:

| Sender | Marked | |
|---|---|---|
| ffmpeg at 25 and 59.94 frames/s, and with uneven packets of sound | 0, 0, 0 | no jump, slip or loss was counted |
| GStreamer at 25 and 29.97, with no reports | 0, 0 | likewise |
| GStreamer through `rtpbin` | 1 | its first reports come after the sound has started, and move it once |
| ffmpeg into a locked source | all | the node lives, and `why` says how far from plant time it is |
| ffmpeg's L24 into L16 | all | the sizes divide evenly, so only the timestamps give it away |
| ffmpeg playing H.264 and AAC from a file | about 170 of 250 | its sound comes in bursts up to 300 ms late. `why` asks for 450 ms of buffer; with 500 ms none is marked |

## Other inputs of the same kinds

A second author sent 150 scripted senders into a real plant: steps of 7 ms to an hour, both ways, in either stream or both, locked and not; late and slowed
paths; twelve kinds of report; and wrong formats. None ended a node or called a wrong frame `proven`. These lost lip sync unmarked, as `assumed`:

| Input | Out by | Cause, and what was done |
|---|---|---|
| a picture's timestamps step 15 ms forward | 720 samples, for good | The window of arrivals closed between the step and the third frame, so the step was compared with itself and read as a new phase. The test had stepped only at one instant. Arrival is now taken from before the step |
| a locked stream steps back alone | the step | Locked streams were never bridged. Nothing arrives before its capture, so a step back moves timestamps away from the evidence, and is now bridged. A joint step of over the buffer, which had been black for good, plays too |
| 24, 29.97 or 50 frames/s into 25 | up to 93 ms | `why` named it, but the pictures played. They are now refused |
| 44.1 or 96 kHz | wrong pitch, in 19 frames of 24 | Nothing measured it, and `why` advised a longer buffer. It is now timed by arrival, named and refused |
| reports on the RTP port, or after a receiver report | the paths' difference | They were not read |

Left: a picture over 340 ms late whose timestamps count from a free-running instant, with no reports, is placed by arrival. Widening that window to 2 s would mute
one in 1,500 senders with random timestamps.

ffmpeg's RGB and 4:2:0 pictures were marked, but `why` read them as 4:2:2 of a strange width (322 and 318 for 320). The offset of a continued row now gives the sampling away.

Thirteen other ways to spoil one network or receiver, each with large and with Debian's socket buffers, cost the healthy outputs no frame: short and huge queues, a trickle,
a slow way back, big pictures, 200 hosts switched off, closed ports and no route.

Seventeen kinds of second leg found one fault. A leg with other content, or with timestamps 10 ms off, showed `both`, and went on air unmarked when the first leg died. A sample of each leg
is now compared with the other's. Comparing with the buffer would have been simpler, but a leg that is shut out and arrives first could then never have been cleared.
