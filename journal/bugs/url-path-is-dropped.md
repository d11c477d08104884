# The path of `--url` was dropped

Found by a model that tested the clients and had written none of them.

**How it showed.** `take --url http://proxy/rehearsal` cut the plant at the proxy's root, with exit 0.

**Cause.** The HTTP client kept only the host and port. The resolver also took a port over 65535 for its low 16 bits.

**Fix.** An address with a path, query or user is refused, and so is such a port. Using the path would have been a feature, which the console and the NMOS links lack too.

**Test.** `test_no_part_of_an_address_is_dropped` in `cli.AsTyped`.
