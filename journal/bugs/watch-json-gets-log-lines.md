# `watch --json` printed a log line among its answers

Found by a model that tested the clients and had written none of the code.

**How it showed.** It did so when a token file changed.

**Cause.** The log went to standard output.

**Fix.** A command's log goes to standard error.

**Tests.** `cli.TrueAnswers.Scripted`.
