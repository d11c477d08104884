# Memory

## Problem

Larkspur's goal is 3 GiB, as the sum of each process's peak. It took 4.3 to 4.9 GiB. **It now takes 3.9 to 4.0**, or 2.4 with shared pages
counted once. These are MiB from `/proc/PID/smaps` during `match-day`, on an idle machine:

| | Before | After |
|---|---|---|
| media and its tables | 2,312 | 1,414 |
| program and libraries, counted 111 times | 1,535 | 1,518 (the program grew by 90 meanwhile) |
| heap, nearly all the plant's tables | 701 | 722 |
| output rings | 318 | 318 |

The media needed under half of what it took. We logged each large allocation and each gap between wake-ups. All the excess came in the
300 ms after the clocks locked, when processes stalled for 20 to 145 ms. A router then kept the burst for a whole backlog time, because it
counted age from arrival, and a node took a whole socket buffer before reading any of it.

## What was tried

| Change | Media, MiB | Kept |
|---|---|---|
| start | 2,088 to 2,312 | |
| sockets are read in parts of 128 KiB; outgrown tables are reused | 1,918 | yes |
| memory made ready for sources, feeds and indexes too | 2,028 | yes, since those faults were on the media thread |
| a router keeps no more packets than its streams' rates give in a backlog time, and forwards after each MiB | 1,642 | yes |
| 1 MiB less is touched ahead of use | 1,414 to 1,490 | yes |

We guessed that page faults caused the stalls, so that making more memory ready would end them. It did not: many stalls had no fault at
all. So the burst had to be bounded, whatever its cause. The bound is the most that a router has ever had joined, so streams that leave
do not evict those that stay. It is a fifth above what age alone keeps, and a join that finds a packet gone asks upstream.

Each node also spent 1.7 MiB loading OpenSSL's providers for one digest, and now uses the older calls.

Run alternately, without and with the changes, the sum was 4,719 and 4,727 MiB against 4,031 and 4,040. Cores were 11.1 and 11.2 against
10.8 and 11.3. Launch took 0.2 to 0.4 s longer.

## Not done

- `--gc-sections` and folding identical code took the program from 6.6 to 6.2 MB. Dropping its pages after start-up would lower the
  sum further. Both change how often shared pages are counted, and free next to nothing.
- Every process still holds a row for each flow and destination: 5 MiB in Larkspur, and ten times that in ten. Ids index these tables
  throughout the code, so smaller rows need new types.
- A data level has room for 1,400 bytes in each slot of its feed and ring, and timecode uses 40: about 170 MiB in all.
- A salvo whose backfill is far larger than the memory touched ahead still faults on the media thread.
