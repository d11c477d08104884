# Three commands hid or forged part of an answer

Found by a model that tested the clients and had written none of them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `measure` met a full disk, measured again for 10 s, and said "no replica answered". | Every status from 500 up counted as no answer. | A replica's own 507 ends the command with its cause. Its other errors are quoted. | `Failover.GivesTheCauseOfWhatWasDoneButNotKeptAndDoesNotRepeatIt` |
| A line break in a lock's reason made a line in `why` that passed for the plant's. | The text was made printable only after its lines were joined. | Each part is made one printable line. | `test_a_reason_makes_no_line_of_its_own` in `cli.AsTyped` |
| `unpack --json` exited with 2. | It lacked the option. | It has it. | `test_a_backup_alone_rebuilds_a_plant_that_has_been_changed` in `cli.Recovery` |
