# A save that clears a description rebinds the salvo's spares

Found by a model that read the fix of a neighbouring bug, and had written none of it.

**How it shows.** A saved salvo has a route to a spare that has since been given another stream, so its fire is rejected. Saved again with only its description cleared, it airs the new stream.

**Cause.** A save that changes nothing means the new stream. A sheet has no description, so an empty one counts as no change.

**Fix.** An empty description is an edit, and only one that is left out is none. A console that saves over a described salvo with the field empty no longer renews its streams at that save, which errs toward a refusal.

**Test.** `registry.DescribedSalvo`.
