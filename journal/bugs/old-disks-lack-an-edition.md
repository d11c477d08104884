# Outputs were stale for 5 s after old disks lost an edition

Found by the search, as `not_live` in seed 3100000003116.

**How it shows.** Every replica returns from a disk that lacks two changes of link offset. The nodes run the later edition and play on cleanly. For just over 5 s the registry ignores them, shows their outputs as `stale`, and refuses takes. Then it takes up their edition.

**Cause.** A leader with a quorum waits for `kTimeAhead`, which is 5 s, before it asks for a process's later edition, since a process may be ahead of a sound registry for a moment. The judge allows 5 s in all.

**Fix.** The wait stays, but not for a node whose report gives a revision of a sitting that the log has lost. That cannot be so of a sound registry.

**Test.** `drills.old-disks-lack-an-edition`.
