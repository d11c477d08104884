# A hand-over forgot an input's sender, and its steps

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** The successor played a second sender that the old process had been ignoring. After a locked sender had stepped back, a hand-over was refused.

**Cause.** The successor took whichever sender it heard first, and was told only where one timestamp played. Knowing of no step, it kept moving a locked stream
back to its timestamps.

**Fix.** It is given each leg's sender, what has been made of their timestamps, the doubt of a locked sender or a weak leg, and any sender that is shut out. It
is not ready until its buffer has filled again.

**Cost.** A hand-over takes one input buffer longer.

**Tests.** `HandOver.Keeps*` in `edge_test`.
