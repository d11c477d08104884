# An upgrade changed the NMOS ids of an unnamed plant

Found by a model that tested the fixes and had written none of them.

**How it showed.** Without `up`, 0.5.0 ran spring.toml, applied a change, and was restarted with autumn.toml. After the upgrade the plant was "spring".

**Cause.** The fix of [renamed-file-changes-nmos-ids](renamed-file-changes-nmos-ids.md) took the name from `DIR/edition`, where 0.5.0 could leave an
edition that had ended.

**Fix.** The name is kept in `DIR/edition.name`. A folder that has none names the plant after its file, as 0.5.0 did.

**Cost.** A file that is renamed in the same step as the upgrade renames the plant, as it would have in 0.5.0.

**Test.** `Names.test_an_edition_that_an_earlier_release_left_behind_does_not_name_the_plant` in `tests/app/launch/several_hosts.py`.
