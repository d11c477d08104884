# Packaging and monitoring

**The package's name.** `apt-cache policy fabric` shows Debian's own `fabric` 2.6.0, an unrelated program. Our 0.1.0 under that
name would have been replaced by it at the next upgrade, so the package is `media-fabric`.

**Two kinds of unit.** `fabric up` restarts nothing, and exits when the plant cannot start. Restarting it would repeat a bad plant
file for ever, so its unit has `Restart=no`. A plant that wants dead processes back runs one unit for each, in place of `up`.
The package never restarts a unit, since that takes outputs off air, and a purge keeps the stored routes.

**Installed files mirror the checkout**, because drills name plants by relative paths. `fabric-lab` used to fall back to the folder
it was built in, which works on the build machine and nowhere else. The check therefore moved the clone away first.

**Alerts were run, not only parsed.** Prometheus 2.42 scraped the demo while a router and a node were killed, then two replicas,
then the third, then everything. `FabricNoQuorum` has a second clause because, with every replica dead, the series that it
compares with 0 no longer exists. Comparing names with what is served also found one in the manual with a `_total` that it never had.

**Under systemd.** We booted systemd 252 in a `systemd-nspawn` container of a minimal Debian 12, and installed the package there. It had been built in a
second such container from a `file://` clone, which also checked the list of build packages. `fabric.service` started, took a salvo from a user in the
group `fabric`, kept its routes through a restart, and stopped with nothing left in `/dev/shm`. With thirteen units of one process, a node, a router and
a replica were killed together, and every output was live again when we looked 5 s later. A purge stopped and disabled them all, and kept the routes.
**`LimitRTPRIO` is still untested:** the processes got no real-time priority there, and the host lacked the capability to raise that limit.

**Again at 0.4.0,** with no service manager at hand. The package was built and unpacked in a scratch root. `systemd-analyze verify` passed both kinds of unit, and `systemd-sysusers --root`
made the user. On a host set to Debian's 208 KiB, the unpacked program, run as `nobody`, played 1080p25 twice and 1080p50 once on two planes, for 4 s each, with no frame marked. Sockets
overflowed 80 to 480 times in each run, and the other plane or a repair made up for it. `OOMPolicy=continue` has only been parsed, not seen to act.
