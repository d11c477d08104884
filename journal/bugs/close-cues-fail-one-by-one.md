# An old cue cut seconds late, after later ones had failed

Found by a model that tested the core and had written none of the code.

**How it showed.** Ten cues, 0.2 s apart, named sources of a dead node. The last failed after its second. Each earlier one then got a second of its
own, newest first, and whichever had its turn when the node came back cut, 5 to 8 s late.

**Cause.** A node took any long wait for a new frame for a cut-off, which shows nothing of the source. But a take also waits while a later one has
overtaken it.

**Fix.** Only time with no news of the timeline is discounted. While a take is overtaken, the node notes whether its media is still away, so it fails
as soon as its turn comes.

**A wrong guess.** The first try trusted the flow that the take had last lacked. That is forgotten when a new frame passes unused, and half the cues
still got their turn.

**Tests.** `registry.CloseCues.*`.

**What a second model found.** It tested this fix, and had written none of it. Takes of one frame still got a second each, since only the last of them
had ever lacked its media. Any overtaken take now notes the lack.

It also saw a cue cut late whose source had come back before its turn. A second's absence is now remembered.
