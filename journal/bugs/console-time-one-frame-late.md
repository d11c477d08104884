# At 29.97 the console gave a route's time one frame late

Found by a model that tested the console in a browser and had written none of the code.

**How it showed.** It differed from the as-run log in 5 of 10 takes.

**Cause.** It formatted an instant inside the frame, where the log rounds down.

**Fix.** It shows the frame's start.

**Tests.** `console.FractionalRate`.
