# Loosened tests, and what stands for each now

By 0.7.0 these 18 had been [weakened, renamed, given another seed or allowed to retry](changed-tests.md). A real process on a shared host cannot be held to a time,
so where the first test did that, its strict form is simulated if it can be. Each real test that was tightened then ran ten times, at a load of 35 or more on 32 cores.

| Test | How it was loosened | What stands now | As strict as the first? |
|---|---|---|---|
| `nmos_node.FreshPreview` | A take that was rescheduled could be missing from the preview. | The simulated `FreshPreview.*` ask every few milliseconds, with no excuse. That showed [a bug](bugs/preview-omits-a-take-that-cut-late.md), which is fixed. The real test keeps its excuse, since a restore cancels a take that has missed, but checks again after every take. | Simulated |
| `nmos_node.LateSender` | One start of five could get 504, and went unchecked. | A 504 is followed to its outcome, and every start that happens is checked. One of five may still never happen. The disks stall afresh for each request, so that no election is slow. The simulated `NodeSettings.EachStartAndStop*` needs all eight accepted on such disks, below the IS-05 layer. | Simulated, but for that layer |
| `nmos_node.Streams` | One immediate start of ten had to be on its frame. | Each must be. | Yes |
| `FullLinks`, three tests | They asserted the overload and its alarm. | `FullLinks.KnownIssue*` ask for no overload again. | Yes, expected to fail |
| Six clock drills, `Asymmetry`, `WrongDate`, `LipSync` | Renamed from `KnownIssue` to `Limit`. | Drills that were fixed have left `tests/drills/limits`, and must pass. The rest still pin their errors, under [stated assumptions](../docs/guarantees.md). [Some cannot be fixed](unmeasurable.md). `frame-is-due` has new timings, and `LipSync.LimitAPicture*` now needs a setting that is off by default. | Yes, but still named `Limit` |
| `noise-on-a-long-link` | It swapped seeds with an expected failure. Seeds 9 and 13 had no test. | Seeds 2 and 9 are `late-pair-on-a-long-link` and `unconfirmed-on-a-long-link`. They pass since [a change that moved their noise](every-beat.md), which shows no fix. So does seed 13, which has no test. | Yes, perhaps by chance |
| Seeds 2800020041, 2400115289, 900002279 | They came to pass by chance. | They still pass, so like events were run with other noise. `drills.KnownIssue.brief-reroute-hides-a-plane` shows the second one's late `both`. The third's events (`reroute-ends-as-a-venue-steps`) now pass with 47 seeds of 47. Nothing shows the first one's failure. None was traced to a fix. | In part |
| `TwoPlanes.LossOnEveryLinkMutesNothing` | Its one seed was lucky. | 17 of 100 seeds mute. `LossOnEveryLink.KnownIssue*` asks that none does. | Stricter, expected to fail |
| Seeded search | Clock mutes are excused across unstated links, where drawn plants had no breakaways. | `drills.drawn-breakaways-*` has them. None of 41 seeds misaligned. They showed [a bug in the drawing](bugs/drawn-plants-cannot-play.md), and [an open mute](bugs/breakaway-behind-unstated-links-mutes.md). The excuse stays, since no sample can be proved across such a link. Those plants still have no split sources, and no search has third-party devices. | In part |
| Theme `recovery` | It drew no all-or-nothing cue, lost unlock or early lock. | It draws all three, but no such cue before a restore. One of over 300 seeds failed, as `seed-5100008065` does by the judge's error. It still looks a missed cue up before the disks are lost, since the judge has no other way to learn its new frames. | But for that look-up |
| Judge | It had three new excuses, counted a lifted lock, and missed an unlock that released nothing. | A lifted lock no longer counts. `not_released` catches that unlock, as `drills.unlock-releases-nothing` shows, though after any fault it allows 5 s. The three excuses stay: [the plant was right](yielding-to-locks.md#three-false-accusations) in each. | But for those excuses |
| Independent check | Its shortest blip grew from 3.3 to 8 ms. Stored upgrades held no scheduled salvo. | It stays at 8 ms, since a shorter one goes unseen by chance. The simulated `source-blips-briefly` has 4 ms, and `drills.Limit.shortest-blips` 2 ms. `independent.UpgradeFrom*-cue` open a scheduled salvo of each of four releases, after its frame. | Blips only simulated |
| `drills.real*`, `editions.real` | An inconclusive run counts as skipped. | It is unchanged: a missed limit makes a run inconclusive, whatever its cause. Letting it pass if its limits held between measured stalls was tried, and [taken back](changed-tests.md#the-twenty-sixth-reading). | No: a missed limit still only skips. It fails the simulated drills |
| `nmos_registry`, lasting 500 and 503 | A round was repeated after any number of elections. | An election is no excuse. A round fails at once if the leader went on calling while it could have stopped the salvo. One that had no such time is made again, once. Calls to devices are not simulated. | No: one retry is left |
| `Crowd` | The limit of 40 ms on each take went. | The simulated `LargeNode.*` has it, and bounds the mean size of an entry, which stands for its CPU time. | But for CPU time |
| NMOS and third-party tests | They took the time from the plant's anchor. | Each plant that they start has its anchor checked against the host's date, within 20 ms. | To 20 ms |
| `console.LongNames` | It cut its link again if no alarm showed. | It makes a cut that lasts, and retries nothing. `console.Demo` checks the button's own alarm. | Yes |
| Unsteady and untraced | Four failed now and then under load. | They are unchanged, and untraced. `e2e.ThirdParties`, `nmos_node.HandOvers` and `console.Cues` each passed five times of five. `cli.HandOver` lost pictures in one run of three, while other plants shared its three CPUs, and its processes fell up to 0.2 s behind. | Never loosened |
