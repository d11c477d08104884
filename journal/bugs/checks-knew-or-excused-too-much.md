# The simulator knew too much, and three excuses were too wide

Found by models that read the tests and had written none of them.

**How it showed.** Simulated processes knew more than real ones, which once [hid that a fix did nothing](whole-site-step-on-a-tight-offset.md). And three excuses were wider than their promises.

## What a simulated process knows

Both runtimes now pass each edition through one function, which prunes it for a router or node. So do the registry's rig and the clock rig. Nothing failed: 1,096 tests and 400 seeds.
With the old mistake put back, `drills.room-steps-unheard` now fails.

A simulated process also always started again on its first edition, where a real one starts on the last that it kept. That stays the default, since older drills rest on it to make a process catch up.
A drill can now ask for the other, and the theme `kept-editions` does. 15 of its first 2,900 seeds failed:

| Seeds | Cause |
|---|---|
| 13 | The product's. A replica that had just started took the routers and replicas that it had yet to hear for dead, and refused a change because "the registry would lose its quorum". It needs a restart between two changes, which no theme drew. It now waits to hear them, and `drills.seed-2000109303` guards that. |
| 2 | The theme's. It took down a router in each plane, so the refusal was right. It now keeps one plane whole. |

## Excuses

| Excuse | Now | Tried on |
|---|---|---|
| The clock rig woke halfway between beats | It wakes on the beats alone. One test keeps the hurried case. | The same limits hold. |
| Under weather, few CPUs or `--timing ignore`, a put-back near a cancel needed no cause | The node or a replica must have been [seen to be held up](../judge-excuses.md#what-excuses-a-withdrawn-take) on that cancel's way. | 1,200 seeds of `weather`, and 600 of `cancels-in-stalls`. Seed 1 of that needs the excuse, and fails if the hold-ups are kept from the judge. |
| A saved salvo passed a lock if anyone had ever asked for its sources there | The take that brought each must not have been replaced or called off before the lock, nor be due after the salvo. | 12 seeds of `SavedSalvos` |

On real processes waits for a CPU are not told apart by process, and a slow disk is not seen. A witness of one host among several sees no hold-ups, and keeps the old excuse.
