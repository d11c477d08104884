# Tests that were changed after they failed

A test that is changed until it passes may no longer test anything. Each such change was read again, and the old form run where it
could be. Runs were in simulation, but for the independent check, which ran on a shared machine.

## Weaker than before, and restored

| Test | What had been lost | Now |
|---|---|---|
| clock network | Departure stamps came back at once, and no longer a tick late. | A tick late again. All clock tests pass. |
| `salvo-failover` | No resend during a fault had its answer checked, and 12 salvos were not resent during theirs. The old form was wrong only in its timing: 439 ms on 1 of 3 seeds. | Every old resend is back, beside the new ones. 6 of 6 seeds pass. |
| `cut-off` | With the kill made a pause, no node died in it. | It has both. |
| a take over a tight link | It had no limit on time, where it once had 35 ms. | 90 ms. The planner names 68 to 86 ms there, so the old limit cannot be kept. |
| `microburst` | The 1.9 Gbit/s link, on which salvos once split. | `tests/drills/tight-link.toml`. The old plant passes 3 of 3 seeds in both drills. |
| independent check | Recovery, lost protection and a cancel 1 s ahead no longer failed a run. Any later take excused one that never played. | The three fail a run again. A take replaced late is excused only if its look-up says `replaced`. |

The 2 s limit on renaming stays under `--strict`, since it limits only time.

## Rightly changed

- `old-disk`: only the replica with the full disk answers 503, as the manual says.
- `salvo-order`: the old take cut cleanly, so nothing was renamed, and the drill missed its subject.
- Seed 20587 fails with 18 misaligned frames if the signal reads true time once a packet. It and seed 42491 also pass as the search draws them.
- A backward step applied early makes the test's own true time ambiguous. The clock tests pass today either way.

## What the judge does not see

- Any fault, related or not, excuses a cancelled take that fires during it, and a missed take that is replaced just after it.
- It does not object to `both` where two planes share a router. Only `tests/drills/planes-meet.toml` does.

## A refusal while the leader dies

`cli.Operations` killed the leader and required the very next take, of a locked destination, to exit as rejected. On a busy machine it once exited as
`unknown`: one attempt got no verdict, and the manual says that a later refusal is then reported so. The test was wrong. That take must now end in one of
those two ways, and a second take must be rejected with the lock's reason, as before.

## The second reading

Each later change was read by a reader who had not written it, who then tried to get a real fault past it.

| Change | Fault tried | Verdict |
|---|---|---|
| a take overridden by a cancelled one explains a put-back | a cut to that source 170 frames later, after another take | **Passed the judge.** It now explains only the level's next cut. |
| no put-back is needed where the first source plays again | an operator takes what a cancelled take plays; a second cancelled take fires and stays | **Passed.** So did an older form: a put-back after that operator's take. An accepted take now changes what must be put back. |
| a disk fault holds up a restarted node | 12 s of black while a disk is only slow | **Passed.** Only a full disk counts now. |
| a cancelled take stands in for another on its frame (two rules) | only its level cuts, and the accepted take never does | Caught, as `lost_change` where it was `torn`. |
| a rejected salvo claims nothing; lookups outlast a stall | none: both only remove excuses | Stricter. |
| `unknown` for a take that meets a dying leader | that take passes the lock | Nothing looked. The route is now checked afterwards. |
| the console test finds the focus again | none found: a key sent twice or to the wrong place fails the unchanged assertions | As strict. |
| a test's plant moves if a port is taken | by reading: a plant that sometimes collides with itself | Would pass. The retry is gone, and tests claim their ports. |
| a witness has 16 lookups open at most | by reading: a lookup that is never sent | The drill waits for all, and a lookup is dated from when it was queued, which only asks for more. As strict. |
| the pattern for formulas in an export | no guard at all; no guard on sources | Both caught. |
| the sweep of every GET leaves out the events | by reading | `cli.Operations` reads them, with resuming. As strict. |

The first three forgeries are tests now. The tighter judge passed seeds 1 to 6,000 and every seed kept from earlier searches.
