# Events never started once the state was over 8 MiB

Found by a model that tested the clients and had written none of the code.

**How it showed.** With 40,000 destinations every subscriber was cut off after 64 KiB.

**Cause.** The whole state is one message, and the tick behind it found the queue over its limit.

**Fix.** The limit leaves out the largest message that waits, which all subscribers share.

**Tests.** `http.Stream.CarriesOneMessageOverTheLimitAndThoseBehindIt`.
