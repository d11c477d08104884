# A plant file of 7 KB ended a replica

Found by a model that tested the clients and had written none of them.

**How it showed.** A dry run with a name of 6,000 letters and `{1..500000}` took 6 GB.

**Cause.** Only the count of names was checked before they were made.

**Fix.** Their bytes are limited too, and so are those of padded numbers, arrays of patterns, `each` and what it fills in.

**Test.** The rows for "64 MiB of names" in `tests/plant/load_test.cpp`.
