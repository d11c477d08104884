# `recover --dir` could not find a plant that needed it to start

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** A plant was started with two corrupt logs. The manual's `recover` and `restore` commands exited with 6, and only `--url` worked.

**Cause.** `--dir` reads `plant.json`, which `up` writes only once the plant plays. Scripts wait for that file, so it cannot come sooner.

**Fix.** Until then `up` lists its processes in `starting.json`, which only those two commands read.

**Cost.** One more file in the folder.

**Test.** `test_recover_finds_the_replicas_of_a_plant_that_cannot_start_without_it` in `launch.SeveralHosts.Commands`.
