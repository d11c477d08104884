# An audio delay played lost sound as unmarked silence

Found by a model that tested the connectors and had written none of them.

**How it showed.** The mark came when the sound was lost, and the silence one delay later.

**Cause.** A gap in the delay line was answered with whether the input had sound just then.

**Fix.** A gap is marked where it would have played. Only the silence that the first delay starts with is not.

**Cost.** A node that restarts marks a delayed source's sound for the length of its delay.

**Tests.** `AudioDelay.*` in `edge_test`.
