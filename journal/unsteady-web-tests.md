# Unsteady tests of NMOS and the console

CI once failed on a test that it did not name. The tests under `tests/web` and `tests/e2e` were then run some 4,000 times on a host of 32 cores with a load of 40 to 170. Some runs had
their processes stopped for 0.1 to 0.3 s at random, or their syncs held up. Which of these failed in CI, if any, is not known.

| Test | Failed | Cause | Change |
|---|---|---|---|
| any of `nmos_node` | once | The kernel gave one output's RTCP port to the next output, and the plant refused its file. | Even ports below the kernel's, each given once. |
| `nmos_node.Streams` | 1 of about 40, and 7 of 34 with syncs held for up to 0.1 s | A sender that is activated at once [starts late after a stall](bugs/a-sender-starts-later-than-it-says.md). | The exact frame is asked of a scheduled activation, and of one in ten immediate ones. |
| `nmos_node.NextDevice` | once, with stalls | Its device did not beat while the test waited, and the lease lapsed. A lost frame keeps a destination from `live` for 10 s. | It beats from a thread. |
| `nmos_registry.EndToEnd.Waiting` | 1 of 105 of the two cases of a lasting refusal, with stalls | A stall of under 0.1 s can change the leader, and the new one counts its 0.5 s afresh. | A round is made again if the term changed, and only once for a mere pause in the calls. |
| `nmos_node.LateSender` | 1 of 11, with stalls | It held each sync for 0.95 s, and at 1 s the log calls a disk stuck and stops serving. At 0.4 s it still failed 1 of 13, presumably since a stall moves the lead, and an election waits for those disks too. | One replica, with syncs of 0.4 s, which make the same activations late. It requires that one was. It passed 40 of 40. |
| `nmos_node.FreshPreview` | 1 of 25, with stalls | Its take was rejected while a stalled node had no links, and it never read the verdict. Looking for the cause also found [a real fault](bugs/restore-preview-misses-a-new-take.md). | It sends that take again. |
| `console.Typing` | once | It read live text twice. | One read. |
| `console.Log` | once, and always with a forced miss | The take was rescheduled, and the test kept to the first reply. | It looks the frame up after the cut. |
| `console.Overrides` | 3 times, at loads over 100 | Presumably a second passed between two keys of a word. | The keys state their times. |
| `console.LongNames` | once, and again with a delay of 20 s put in | The link that it had cut was back before the browser showed the alarms. | It cuts the link again if there is no alarm. |

`Crowd` counted takes, which rests on the host's speed: it saw as few as 6 where it needed 3. It now counts log entries as well. A quieter host gets about 80 takes through, and needs 9. `SlowDisks` and `LateActivation` could pass without reaching their case, and now go on until they do.

## Left as they are

- `e2e.ThirdParties` failed 16 of about 115 times, each at a load over 75. If ffmpeg takes 2.5 s to start, its reports are too far from its packets to be believed. If GStreamer is held up, its socket overflows. Lost pictures were not traced.
  `nmos_node.HandOvers` failed once, when no offer was taken in time. Both run with no other test beside them.
- `console.Cues` failed once while the browser ran ten times slower than usual. The cause was not traced.
- A node that stalls for 0.2 s can have a take refused for want of a path. That failed `nmos_node.Revived` once, and could fail many others.

## Wrong guesses

- That `Crowd` would get too few takes through on a fast host. It gets more.
- That an expected failure had passed. None did, in some hundreds of runs.
- That the lasting refusal was broken off by a call that the leader held back. A change for that made no difference, since the election comes first, and was dropped.
