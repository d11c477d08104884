# `up` could not start a process after the program was replaced

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** An added node ended with 127, and its `argv` began with "fabric (deleted)".

**Cause.** `/proc/self/exe` was read at each start.

**Fix.** It is read once, when `up` starts.

**Cost.** None.

**Test.** `Supervising` in `tests/app/launch/several_hosts.py`.
