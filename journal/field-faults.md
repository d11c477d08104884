# Faults that other systems have had

These are the reasons for some tests that may look arbitrary.

| The fault | Ruled out by |
|---|---|
| sync that depends on the size or phase of audio packets | `Feed.CutsFramesOnTheSample*`, `TestSignal.AudioDecodes*` |
| sending time in a timestamp | `Output.SamplesKeepTheirTimestamps*`, and every drill, since a destination refuses packets that are off the grid |
| 59.94 rounded through nanoseconds | `Rate.FiveFrameCadence*` |
| wrong sample counts at a cut | `FieldFaults.CutsOnEveryPhase*` |
| a value unwrapped without its reference | `Rate.Unwraps*`, `leader-handover-wrap` |
| staying locked to a replaced leader | `Leaders.AChangeOfLeaderShows*` |
| legs that do not merge under skew, or loss counted before the other leg has come | `SkewedLegs.*` |
| SDP refused for its spelling | `Sdp.EverySpelling*` |
| heartbeats missed in a storm of registrations | `test_a_storm_expires_no_one_and_silence_does` |
| a slow subscriber's queue that grows for ever | `Subscriptions.ASlowClient*` |
| connections refused for their count of legs | `test_leg_counts_need_not_match` |
| a scheduled switch that fails with no reason given | `test_refusals_have_reasons*` |
