# Reads ignored `--timeout`

Found by a model that tested the clients and had written none of the code.

**How it showed.** With the only replica paused for 6 s, reads with `--timeout 30` exited with 6 after 4 s.

**Cause.** Each replica was tried once.

**Fix.** Reads keep trying for as long as some replica can be reached and time is left.

**Tests.** `cli.TrueAnswers.Scripted`.
