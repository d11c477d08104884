# Four faults with spares and source filters

Found on real processes by a model that tested the last fixes and had written none of them. All are open, with no fix tried and no test. The causes are read, not traced.

| How it showed | Cause |
|---|---|
| A desk plays sound B, then sound A, which has a picture elsewhere. With no spare free, A stays muted there. | `pairing.cpp` moves only later levels to the first level's leader. |
| The same activation, sent again, takes a second spare if a speaker shares the sound. A fix made this. | `plays_only_apart` skips the destination that asks. |
| One unicast stream, with and without its filter, needs two spares. A fix made this. | Addresses with other `senders` are unequal. |
