# `watch` never learned of replicas that were replaced on air

Found, by reading, by a model that tested the clients and had written none of them.

**How it showed.** Once every replica that it began with had been replaced, `watch --dir` said for good that no replica answered.

**Cause.** It read `plant.json` once.

**Fix.** It reads the file again whenever a stream ends. With `--url` it keeps to the URLs that it was given, which may be proxies.

**Cost.** None.

**Test.** `test_watch_turns_to_replicas_that_have_replaced_those_it_began_with` in `tests/app/cli/true_answers.py`.
