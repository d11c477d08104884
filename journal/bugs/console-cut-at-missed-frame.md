# "Cut at" gave a time at which nothing cut

Found by a model that tested the console in a browser and had written none of the code.

**How it showed.** A rescheduled salvo was said to have cut on the frame that it missed.

**Cause.** The heading used the salvo's frame, which stays as first named.

**Fix.** It uses the routes' own times. With a node paused over the frame, it read 09:57:23:07 for a salvo named for 09:57:22:00.

**Tests.** `console.Accounts`, which edits the record on its way to the page, so that it does not depend on the length of a pause.
