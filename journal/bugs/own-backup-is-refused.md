# A plant's own backup could not be restored

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** Once a controller had connected about 3,400 destinations with their senders' SDPs, `backup` wrote a file that `restore` refused.
So was every backup of a plant that has no destinations.

**Cause.** A restore took 16 MiB at most, and a backup had no limit. And a backup with no routes was taken for another plant's.

**Fix.** A restore takes 64 MiB, which by that rate is about 13,000 such destinations. Past that `backup` fails, and leaves an earlier file alone.
A backup with no routes fits a plant with no destinations.

**Cost.** One request may use all of its address's allowance for bodies. That allowance is unchanged.

**Tests.** `test_a_backup_may_be_as_large_as_a_large_plants_settings_make_it` in `cli.Recovery`, and
`test_a_plant_with_no_destinations_restores_its_own_backup` in `launch.SeveralHosts.Commands`. None covers the refusal past 64 MiB.
