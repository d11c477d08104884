# A save that clears a description rebinds the salvo's spares

Found by a model that read the fix of a neighbouring bug, and had written none of it. **It is open.**

**How it shows.** A saved salvo has a route to a spare that has since been given another stream, so its fire is rejected. Saved again with only its description cleared, it airs the new stream.

**Cause.** A save that changes nothing means the new stream. A sheet has no description, so an empty one counts as no change.

**Why it is not fixed.** The API could tell an empty description from none. But the console always sends the field, so a save from there with it left empty would no longer renew the streams. That needs a change to the console too.

**Test.** `registry.DescribedSalvo.KnownIssueKeepsItIfItsDescriptionIsCleared`.
