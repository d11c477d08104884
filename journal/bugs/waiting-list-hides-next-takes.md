# `history --waiting` left out the takes that fire next

Found by a model that tested the clients and had written none of the code.

**How it showed.** It listed 20 of 25, with no notice.

**Cause.** It kept the latest sent, up to the history's default limit.

**Fix.** It lists those due first, and up to 1,000 by default.

**Tests.** `cli.TrueAnswers.OnAPlant`.
