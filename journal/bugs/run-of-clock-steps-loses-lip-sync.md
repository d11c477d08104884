# A run of steps of a camera's clock left its sound out of step

Found by a model that tested foreign inputs with scripted cameras. Part of it is open.

**How it showed.** Both streams stepped four times or more the same way, 0.12 to 0.4 s apart, on a steady path. The sound stayed 18 to 102 samples out, unmarked.

**Causes.** Each step makes two periods uneven, so four in 32 frames made the picture's timestamps count as rounded. The last step was then allowed as noise, while the usual arrival took it in.
Once they counted as exact again, it passed for a new phase, and the sound was moved. Also, a step that had lasted under three frames when the next came was taken into the usual arrival.

**Fix.** Rounding goes to and fro, so a step that goes the same way as the last, after an even period, is not counted as uneven. While the timestamps are exact, a change is compared with the arrivals before all that have yet to be judged.

We drew 3,000 runs of 3 to 12 steps, of 125 us to 1.5 ms, 50 to 480 ms apart. Those that ended out of step fell from 400 to 137, and those that ended muted from 130 to 97.
Ten that had ended in step now end 2 to 4 samples out, and one muted. All of those have a drifting camera. In 3,000 draws of noisy pictures, 14 ceased to end out of step, and 9 began to.

**Left open.** Nothing was tried for these, since each needs a change to another rule. The causes come from reading.

| What | Of the 137 | Likely cause |
|---|---|---|
| A camera that is not genlocked ends 2 to 12 samples out. It may also stay muted. | 103 | Each step hides a part of a tick of creep, and those add up. |
| Sound that reports place ends out by some of the steps, mostly if only the picture made them. More often it is out until the next reports. | 32 | Reports are weighed while a step of the picture has yet to be judged, or is black. |
| Other sound ends out of step, after a black picture. | 2 | Steps are not followed while the picture is refused. |
| The picture is black for a second or more. | | `Survey::time_picture` takes the mean of the periods for a wrong rate. |

Steps that go both ways still count as noise, which can mute the sound for good.

**Tests.** `ClockSteps.InARunLeaveSoundInStep` and `InARunLeaveThePicturePlaying`. A mean within 1% of the rate [no longer counts as wrong](timestamps-that-the-filter-misreads.md#slews-stalls-and-steps-of-a-sample-fixed).
