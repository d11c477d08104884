# An empty argument was taken as none

Found by a model that tested the clients and had written none of the code.

**How it showed.** `why --at ""` answered for now, and `save --current ""` saved every destination. Beside it, `history` of an unknown id exited with
1, and `save` ignored misspelt keys.

**Cause.** An empty string stood for an option left out.

**Fix.** No argument may be empty. An unknown id exits with 7, and a misspelt key is refused.

**Tests.** `cli.TrueAnswers.OnAPlant`.
