# One camera's timestamp step muted another's delayed sound

Found by a model that tested the fixes and had written none of them.

**How it showed.** The second camera's sound was marked for the length of its audio delay. The fix that marks what is out of step made this.

**Cause.** The step parted the two cameras, and the second was given a new rank. Its delay line still gave the old one.

**Fix.** Delayed sound keeps a former cohort only if its stream has been moved since. Giving the new rank to the camera that stepped would only have muted that one's delayed sound.

**What failed first.** A stream that stops has no cohort, and at first its line lost its own with it, so with a long input buffer the last of it could play out of step unmarked.

**Tests.** `DelayedSound.*` in `edge_test`.
