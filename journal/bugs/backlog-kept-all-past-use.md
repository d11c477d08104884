# The backlog kept all media for 100 ms past its use

**How it showed.** On four CPUs of a busy host, `bench/wide.py hd-salvo` lost 18%, 35% and 57% of its frames, and twice did not finish. In turn with it, 0.6.0 lost 0.3%, 0.3%, 0.8%, 13% and 38%.

**A wrong guess.** We suspected the new helper threads. But 31% of a profile was the kernel clearing fresh pages for the sources' nodes. One had made 263 MiB ready, and used 576. In 0.6.0 it used 249.

**Cause.** Only 16 MiB should be kept past its use. Each entry has the count of bytes before it, and that field was left at zero, so the limit did not apply. No test covered it.

**Fix.** The field is set. The plant's memory fell from 2,539 MiB to 1,960, against 1,887 in 0.6.0. The test is `BacklogTest.KeepsOnlySoManyBytesPastTheirUse`.

## What is left

`fabric up` warns that this plant needs all four CPUs, and the judge and other programs shared them. These are the shares of frames lost, in runs made in turn:

| | Before the fix | After it | 0.6.0 |
|---|---|---|---|
| host's load 33 to 55 | 0.1, 2, 4, 11, 39% | 0, 0.1, 1, 2, 91% | 0, 0, 0, 0, 2% |
| 51 to 62 | | 0.6, 0.8, 2, 6, 10, 48% | 0, 0, 0.1, 0.2, 0.3, 2% |
| 46 to 51, with metrics read twice a second | | 4, 16, 41, 46, 75% | 0, 3, 37, 71, 75% |
| 900 lines, and three processes paused for 80 ms each | | 5, 13, 15, 16% | 5, 14, 14, 14% |

So with room to spare the two recover alike, and with none this release is still the worse. That was not traced. A likely cause is that the machine's thread now waits for helpers that the host has put aside.
