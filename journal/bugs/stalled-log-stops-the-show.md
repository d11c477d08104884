# A log that nobody read stopped outputs and takes

Found by a model that tried faults reported of other products.

**How it showed.** With a full pipe on standard error, a node's next log line stopped every output, and a replica's hung its control connections. `/healthz` still said 200.

**Cause.** Each thread wrote its own lines, under one mutex.

**Fix.** Lines go to a queue of 512 KiB, and one ordinary thread writes them. It counts what did not fit or could not be written, and says so later. A stop, a crash and a restart wait a second at most for the queue. `up` prints its events the same way.

spdlog's own asynchronous logger was not used: it joins its thread at exit, and shares a mutex between that thread and real-time ones. `O_NONBLOCK` does nothing for a file on a hung disk.

**Cost.** One thread and up to 512 KiB a process. SIGKILL loses what is queued. The C library still writes a failed assertion itself, and `main` the cause of a failed start, so a process that is already dying can wait there for its reader.

**Tests.** `launch.LineQueue.*` and `launch.ProcessLogDeathTest.*`.

The last line of a process that ended on an error still went straight to standard error, so it could wait there for good. It now takes the same queue: `cli.StalledReader`.
