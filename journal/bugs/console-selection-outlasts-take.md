# Space added the next destination to the last take's

Found by a model that tested the console in a browser and had written none of the code.

**How it showed.** After a take, `d NAME Down Space` and a source also preset the destination of that take.

**Cause.** The selection outlasts a take, and Space always added to it.

**Fix.** After a take or a save, Space starts a new selection, and Ctrl with a click keeps only the destinations that the search lists.
The selection itself stays, since operators cut one source after another to the same destination.

**Tests.** `console.Selections`.
