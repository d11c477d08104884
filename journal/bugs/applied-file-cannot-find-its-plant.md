# A host that had only the applied file could not find its plant

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** After any `apply`, a replica on an empty machine, or one that had missed the change, was started with the applied file. With the
other replicas lost, `recover` and `restore` both said that it did not know plant time. A host that had missed the replacement of a replica never
joined a sound registry either, if the replicas had addresses of their own. One that had missed its own replica's replacement was refused.

**Cause.** Only replicas were asked for the edition, and only at the ports that the file's order gives. With no answer the file ran as a new plant,
which the routers ignore, and the edition that had the true ports was overwritten.

**Fix.** Routers and nodes also say which edition they run. A host on a first edition that no quorum has confirmed asks them too: at the ports of the
edition that it ran before, which stays in `edition.former`, then at the file's, then at nearby ones within the plant's range. They are believed as
a replica without a quorum is, and never about later editions of the host's own, which the replicas judge. A replica may start empty beside an unused
log if most replicas keep their names.

**Cost.** A start may take half a second longer while other hosts are unreachable. Until a quorum answers, a host asks 48 addresses once and then
eight a second. Every look asks all replicas at once, where it asked one after another. A new host that forms a quorum by itself, with a router of its own,
while the rest cannot be reached, still has to be started again with `--join`.

**Test.** `LostRegistry`, and `test_a_host_finds_replicas_whose_ports_are_not_in_the_files_order` and
`test_a_host_that_missed_its_replicas_replacement_starts_first` of `ComingBack`, in `tests/app/launch/several_hosts.py`.
