# An as-run export was empty, with exit 0

Found by three models that tested the product apart.

**How it showed.** At 20:59, `--since 19:00:00 --until 21:00:00` gave a header alone. So did `--until 02:00:00` on the night that skips it, and `--since 01:00:00` left out the first of a repeated hour.

**Cause.** Each time was taken alone for the last time that the clock read so, and nothing checked their order.

**Fix.** `read_period` reads them together, as [the manual](../../docs/as-run.md) says. A period that has not ended is given with a warning, not refused, since an operator may want the show so far. The API refuses `until` before `since`.

A later tester found that `--until` alone still meant yesterday until its time had come. It is now the nearest such time, and the command says so if that is yesterday's.

**Test.** `Periods` in `cli.AsTyped`.
