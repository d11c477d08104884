# Unsteady tests of hosts, the command line and the independent check

CI failed once on a test that it did not name. So the `launch`, `cli` and `independent` tests were run over and over, on 32 shared cores at load
averages of 40 to 160. Some runs had syncs that took no time, or up to 200 ms, or had one CPU. **We do not know whether CI's failure is among these.**

| Test | Failed | Cause | Now |
|---|---|---|---|
| `independent.Promises`, an added node ended | 1 of 50 | [A replica was trying its port](bugs/added-process-finds-its-port-being-tried.md), by reading. | The product is fixed. |
| the same, `P3 two_clocks` | 1 of 50 | Its opening always stepped a clock for 3.3 ms, and only 4 ms or more is promised to be seen. | The shortest is 8 ms. The simulated `source-blips-briefly` has 4 ms. |
| the same, `lock withdraws` | 1 of 50 | A lock met a take whose node was dead, but back before its frame. The take cut, as the manual allows and the lock's reply said. | The checker allows just that. |
| the same, `P4 degraded` | 1 of 50 | Not proved. One unmarked frame lay between two runs of losses, on a host that stalled for seconds. If it was written late, the node rightly counted one run. | Unchanged. |
| `cli.HandOver`, the restart was refused | 4 of 279 | [The successor was slow to get its memory](bugs/slow-successor-is-hung-up-on.md). | The product is fixed. |
| the same, five pictures were missing | once, and in none of those 279 | Not found. A stall of its sender for over 400 ms would do it. | Unchanged. |
| `launch.two_networks`, frames were marked | once, at a load of 149 | Probably the load: 191 were marked before its fault. | Unchanged. |

After those changes `independent.Promises` passed 64 of 64, and the others 246 of 246.

**Blips.** With real processes, and aimed at a frame's edge, 2 of 440 blips of 3.3 ms played misaligned, and none of 640 of 8 or 10 ms. In simulation 2 of 1,200 of
3.3 ms did. Those went wholly unseen. In the failed run the frame before was marked, which we could not repeat, and put down to the same shortness.

Blips of 4 ms in one source were then tried in the same way, on a busy host. 10 of 2,100 played one frame misaligned, by up to 700 us, with nothing marked. None of 2,100 of 8 ms did.
So 4 ms holds only in simulation, where the drill has each size of step that the check draws, and the check keeps to 8 ms. That is [an open bug](bugs/stall-hides-a-sources-blip.md).

## Changed without a failure

- `form_a_quorum` slept for 2 s. It now waits until the host has taken its quorum's word, or has asked the hub twice more.
- `PowerCut` started `up` again once the web ports had closed. It now waits until every process, and the janitor that holds the folder's lock, has ended.

## Wrong guesses

- That the newest tests were at fault. About 350 runs of them passed, on fast and slow disks alike. Every failure was in an older test.
- That the expected failure which rested on the sleep might pass. It failed 20 of 20.
- That a blip which a process hears of late can hide. None of 120 did.
