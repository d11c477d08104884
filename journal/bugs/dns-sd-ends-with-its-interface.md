# Advertising ended when an interface was made again

Found by a model that tested the clients and had written none of them.

**How it showed.** After the replicas' interface was deleted and made again, they served, but no device could find them. Nothing was logged.

**Cause.** Avahi's records belong to an interface's number, which was looked up once.

**Fix.** The advertiser looks each second, and starts afresh if an address has left its interface.

**Cost.** One listing of the host's addresses a second, on the advertiser's thread.

**Test.** `test_a_replica_is_advertised_again_once_its_interface_is_made_again` in `tests/web/nmos_node/discovery.py`.
