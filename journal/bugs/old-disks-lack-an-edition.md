# Outputs are stale for 5 s after old disks lose an edition

Found by the search, as `not_live` in seed 3100000003116. It is open.

**How it shows.** Every replica returns from a disk that lacks two changes of link offset. The nodes run the later edition and play on cleanly. For just over 5 s the registry ignores them, shows their outputs as `stale`, and refuses takes. Then it takes up their edition.

**Likely cause.** A leader with a quorum waits for `kTimeAhead`, which is 5 s, before it asks for a process's later edition, since a process may be ahead of a sound registry for a moment. The judge allows 5 s in all.

**Why it is left.** The status errs on the safe side, and a shorter wait has not been tried against the cases that it guards.

**Test.** `drills.KnownIssue.old-disks-lack-an-edition`.
