# A source that had taken a registered sender flipped to another device

Found by a model that tested the NMOS connectors and had written none of them.

**How it showed.** Its box left the registry for a moment, and another with the same group name went on air in its place, for good. By the code, a level could
also be given another sender of its own group.

**Cause.** A named source kept its group only while that was registered, and senders were dealt out afresh to any level whose own was missing.

**Fix.** A source keeps its group until it is freed, or the plant file names another sender. A level keeps its sender, or takes the one that has its role.

**Tests.** `KeptSenders.test_a_source_keeps_its_device_and_lends_it_to_no_receiver` in `tests/web/nmos_node/streams.py`.
