# A source's level was read as another source's name

Suspected by a model that read the code for names.

**How it showed.** A plant had the sources `A` and `a:audio2`. A route to `A:audio2`, which is how status and an export write that level of `A`, took `a:audio2`.

**Cause.** The whole text was looked up in any letter case before it was split at the colon.

**Fix.** An exact whole name comes first, then an exact name with a level, and only then another case. Routes to third-party receivers had that order already.

**Test.** `Names.ALevelOfAnExactNameGoesBeforeAWholeNameInAnotherCase`.
