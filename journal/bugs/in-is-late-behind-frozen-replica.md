# `--in` went on air 4 s late behind a frozen replica

Found by a model that tested the clients and had written none of the code.

**How it showed.** `--in 6` cut after 10 s, with exit 0.

**Cause.** The delay was added to a frame that had taken 4 s to read.

**Fix.** It counts from the command's start, and a read asks the next replica without waiting for the first.

**What failed.** The first fix made it [cut early](in-cuts-early.md).

**Tests.** `cli.TrueAnswers.Scripted`.
