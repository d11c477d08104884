# The console dropped its scheduled takes and padlocks without a quorum

Found by a model that tested the clients and had written none of them.

**How it showed.** All replicas stopped and one came back. The Scheduled list emptied and no lock showed, yet the take cut on its frame.

**Cause.** The page took any answer. A restarted replica applies its log only once it has a quorum, and lists nothing until then.

**Fix.** Every polled list keeps its last confirmed answer: locks, history, saved salvos and the as-run log. `Fabric-Confirmed` is now exposed to
other origins, as the page could not read it from any replica but its own.

**Cost.** None. A page that is opened during the outage has only the unconfirmed lists.

**Test.** `NoQuorum` in `tests/web/console/what_happened.py`.
