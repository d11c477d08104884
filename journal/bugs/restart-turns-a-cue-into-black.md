# A restart turned a cue into black

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** The plant restarted with a source renamed, or in another format, while a cue named it. On the cue's frame a live output went black,
the rest of an all-or-nothing salvo aired, and the history said that the user had taken `(none)`.

**Cause.** A waiting take was translated like a route, in which a flow that is gone becomes no flow.

**Fix.** The catalog's entry first withdraws each such cue, and the rest of its salvo if all was required. The record keeps the source's name.
The rule hangs on a new field, so an old log replays as it did.

**Cost.** A cue is cancelled on all its levels though only one has lost its source.

**Test.** `Stored.ARestartStopsACueWhoseSourceIsGoneAndAllThatWasRequiredWithIt` in `registry_test`.

**What the fix broke.** A model that tested it found that a cue which had aired, but was not settled, was cancelled too, and its other output went back. Only a cue that is still ahead is now stopped. The same test covers it.
