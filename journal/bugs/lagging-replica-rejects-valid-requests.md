# A replica that lagged rejected a valid fire or a new name, and recorded that

Found by three models that tested the log, the takes and the clients, and had written none of the code.

**How it showed.** A fire just after an acknowledged save was rejected with "was saved since you read it". A lock of a destination that had just been
added got 400. Both refusals were on record, so a resend got them too.

**Cause.** A replica reads names and saved routes as the request arrives, and the leader stored what followed from that reading.

**Fix.** A request says by which edition and revision it was read. If that is old and matters, the leader ignores it. Its replica finds the same once it
has caught up, and reads the request again. A node answers 503. No request waits for a quorum beforehand, so no take is slower.

**Rejected.** Confirming each fire first: that costs a round trip, and a save at the same moment would still have caused a false refusal.

**Tests.** `editions.Lagging.AFire*` and `editions.Lagging.ANewNameIsNotCalledUnknown`.
