# The event stream never sent how a cancel ended

Found by three models that tested the clients, takes and the record, and had written none of the code.

**How it showed.** The last row sent said `unconfirmed` or `cut` for a salvo that the history had as `cancelled` or `reverted`.

**Cause.** A row was followed only while a guess said that it might change, and the guess left out withdrawn takes.

**Fix.** No guess is made. A row is compared again whenever its record is another object than at the last reading, or a take of it is still on a
timeline.

**Tests.** `diagnosis.Events.*`.
