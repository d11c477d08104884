# One dry run of a malformed plant file killed a replica

Found by a model that tested the clients and had written none of them.

**How it showed.** The file was one dotted key of a million parts.

**Cause.** The TOML library limits nested values, but not dotted keys, and follows both by recursion.

**Fix.** The text is scanned first, and a key of more than 16 parts is a mistake with a line number.

**Cost.** One more pass over the file.

**Test.** `KeyDepth.*` in `plant_test`.
