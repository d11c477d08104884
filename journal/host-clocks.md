# Using a host's disciplined clock

## The problem

Between machines, software stamps give bounds of a millisecond, so all two-clock audio is muted, even where ptp4l holds every host within a microsecond.

## Options

| Design | Result |
|---|---|
| The host clock is an oscillator that insists as leader | Not built. Bounds would still add up over the links, so the stated one would be of no use, and slews of 1 ppm take 80 minutes over 5 ms. |
| Stamps carry a second bound, from TAI | Not built. It costs bytes in every packet, and leaves plant time off TAI. |
| **TAI is an era with many roots** | An interval is right by whatever path it came, so followers needed no change. With 200 us of uncorrected jitter on every link, simulated clocks proved no pair of frames and host clocks proved all. |

The price is that a plant which started without its host clocks turns to them as two sites do on meeting, with a mute, and not by an announced slew.

## Details that mattered

- **The oscillator is the monotonic clock, and TAI an offset from it.** The daemon steers both, but only the offset steps. So a step is seen at the next
  wake-up and never reaches a timer.
- **The kernel's flag is not enough.** It stays set for nine hours after the daemon dies. `maxerror` grows by 500 ppm from each update, so it gives the
  daemon's age. It cannot be the bound: phc2sys sets it to zero, and it is 500 us a second later.
- **Links still confirm a host clock.** Pausing a virtual machine steps both clocks at once, and only its neighbours can tell.
- We expected losing the last host clock to mute nothing. It mutes one frame when the root moves from the edge to the centre, since a frame that spans two
  terms counts the bridge for both sources.

## Against the standards

The runtime and the messages were read against the kernel's timestamping documentation and the layouts of IEEE 1588.

| Finding | Change |
|---|---|
| The software stamp is zero when the kernel took none, and was read as 1970. | It counts as missing. |
| The largest `correctionField` means "too big", and was read as 39 hours. | The message is dropped. |
| Announce always gave the default class and an arbitrary timescale. | Class 6 and the PTP timescale, under a host clock. |
| Stamps are on the realtime clock, so setting the date spoils those in flight. | None: they disagree, and are discarded. |

## Asking chronyd

We had relied on chronyd ceasing to update the kernel when its sources go. That is only seen once the kernel's `maxerror` has grown past the stated bound, at 500 ppm:
10 s at 2 us, but 50 s at 20 ms and 210 s at 100 ms. The kernel also knows nothing of a correction that chronyd has still to slew.

The process now sends the request behind `chronyc tracking` to 127.0.0.1. chronyd's Unix socket was no use, since only its own user may open it.
The leap status alone would not do either: it stays `Normal` long after the last source has gone, and with `local` the reference time stays fresh too. So the reference's identity and its age are both read.

Against chronyd 4.3 with `-x`, polling a second chronyd 16 times a second, with `host_updated_every` at 2 s: the test of losing the server and finding it again passes with and without `local`.
