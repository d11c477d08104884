# An export, put back, switched third-party receivers or was rejected whole

Found by a model that tested the clients and connectors and had written none of them.

**How it showed.** A receiver connected by an SDP file alone was disconnected. One that another controller had switched went back to the fabric's old source.
After a device's restart the sheet held the id of one of the plant's senders, which no route takes.

**Cause.** The command guessed from `wanted` and `active`, which say neither which is newer nor whether a route could name it.

**Fix.** The registry gives each such row `put_back`: the device's word if that is newer than the last take, under a name that a route accepts, and only if the
route passes the receiver's and sender's checks. A row without it is left out, and named on standard error. `active` is `(unknown)` where it used to say
that a connected receiver had nothing.

**Cost.** Listing checks each receiver's addresses.

**Tests.** The two `test_an_export_*` of `Names` in `tests/web/nmos_registry/takes_end_to_end.py`.
