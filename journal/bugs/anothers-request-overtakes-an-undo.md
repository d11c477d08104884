# Another user's later request overtook an undo

Found by a model that checked a record of requests against the promises, and had written none of the code.

**How it showed.** One user took a source and at once undid it. Another's breakaway, 1 ms later, was judged first. The undo was then rejected, and the wrong picture stayed on air.

**Cause.** The undo waited for its salvo's entry, and had no routes yet. So it held back only its own user's requests.

**Fix.** Until its routes are known it holds back the later takes and locks that came by its replica, as a saved salvo does that waits for a save.

**Cost.** Those wait for one commit.

**Test.** `Order.AnUndoThatWaitsForItsSalvosEntryIsNotOvertakenByAnothersTake`.
