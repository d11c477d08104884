# Renaming the replicas started an empty registry

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** A restart with `registry{1..3}` in place of `registry` put the first routes on air, with no locks and no warning.

**Cause.** A log is found by its replica's name, and nothing noticed the unused one.

**Fix.** On a first edition, a replica that would start empty is refused while most logs in the folder are under other names. The message gives the
folder to rename.

**Cost.** A folder of a replica that was removed long ago may have to be moved away. A log on a host that the new file no longer uses cannot be seen.

**Test.** `Restarts` in `tests/app/launch/several_hosts.py`.
