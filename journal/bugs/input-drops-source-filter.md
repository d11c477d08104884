# An `input` beside an SDP file dropped its source filter

Found on real processes by a model that tested the last fixes and had written none of them.

**How it showed.** A level had an SDP file that named one sender, and an `input` with the same address. A stranger played as `live`.

**Cause.** The `input` took only the payload type and the clock offset from the SDP.

**Fix.** A leg keeps the filter that the SDP has for its address, on any port. `0.0.0.0` keeps that of a unicast leg. Another address is another way in, as through a relay, and has none.

**Cost.** A relay that sends to another port of the same address must now be named in the filter.

**Test.** `Networks.AnInputKeepsTheSourceFilterOfItsAddress` in `plant_test`.
