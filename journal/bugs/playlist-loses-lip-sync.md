# An ffmpeg playlist lost its lip sync between clips

Found by a model that tested the connectors on real processes, and had written none of them.

**How it showed.** With `-f concat`, a clip's sound ended 2.5 ms early or late. The next played 120 samples out for good, unmarked, though its timestamps and reports were exact.

**Cause.** Any overlap was taken for a step of the timestamps, and so was a gap before longer bursts. Reports that showed the mistake were ignored under 3 ms.

**Fix.** Where reports place the sound, a jump that arrival cannot measure is believed. The next reports then choose between the two readings of any jump of up to 100 ms.
Its size is known to the sample, so they need not be exact.

**Cost.** A true small step of the sound's timestamps alone used to be taken off at once. With this fix it played out by the step until both streams had reported.
The packets are the same either way, so [both are now marked](believed-step-plays-out-of-step.md). A sender with no reports is judged as before.

**Tests.** `Playlist.*`.
