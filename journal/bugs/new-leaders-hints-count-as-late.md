# A new leader's hints counted as late

Found by a model that tested locks, and had written none of it.

**How it showed.** With the leader killed, 17 of 105 salvos of 500 routes missed the frame in their answer on real processes, and 4 of 25 with it frozen.
The reason was always that "its entry or its hints were too late to be sure of every node", though the entry had left only about 3 ms behind time.

**Cause.** The salvo was waiting at the replica that won the election. That hinted it at once, and named the frame from those hints a round trip later, when it could plan.
A follower vouches for such a frame only if the leader's word of the hints came in time. But a replica that could not plan yet sent no word.
It sent one when it hinted again, and that looked a round trip late. So every push was marked late, and nodes that had all the media let the frame pass.

**Fix.** The word is sent from the election on, and a follower goes by the soonest word of a salvo, where it went by the last. It costs one message to each follower.

**Guessed wrongly.** That the entry waited for the election. Of three replicas it does not; [of five it can](salvos-miss-their-frames.md). And that the missing word was the whole cause: that half of the fix changed nothing.

These runs were on real processes, with three replicas 6 ms of round trip apart, on four CPUs of a busy host. Each had 25 salvos of 500 routes with the leader struck 2 to 7 ms later, and 25 without.

| Build | Missed, leader killed | Missed, leader frozen | Missed, left alone |
|---|---|---|---|
| before | 8 of 25 | | 0 of 25 |
| the word alone | 8 of 25 | 6 of 25 | 1 of 50 |
| fixed | 0 of 25 | 0 of 25 | 0 of 50 |
| fixed, two plants at once, and a load of over 60 on 32 cores | 0 of 75 | 1 of 75 | 3 of 150 |

In those last four, the entry left its replica 90 to 490 ms behind time. They were not traced. The one under a frozen leader was in a run that also missed twice with no fault.

At Larkspur's load the same host was too busy to show anything: every run lost 0.4% to 3.5% of its frames, and 4% to 11% of its singles failed.
Of six big salvos a run, `leader-killed` failed one before the fix and one after. `leader-frozen` failed none before, and none in two runs after. They need a calm host.

**Tests.** `registry.NewLeader` and `drills.leader-lost-under-a-big-salvo`.
