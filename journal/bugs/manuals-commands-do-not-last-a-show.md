# The manual's commands did not last a show

Found by a model that ran a day's work at two sites, and by one that tried faults known from other products.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The first show went `degraded` for good. | Each loop of its clip left a hole in the sound's timestamps. | The resampler fills it. | `e2e.LongShow` |
| ffmpeg's recording ended, with exit 0, when the output's host rebooted. | Its timeout of 10 s. | `-listen_timeout -1`. | the same |
| Behind nginx, events came 9 s apart. | nginx buffers a reply unless it is told not to. | The header `X-Accel-Buffering: no`. | `cli.Operations` |
| A replica refused its own DNS-SD name as an origin. | The guard knew only its address. | That name counts over HTTPS. Over HTTP any neighbour could claim it. | `Origins.ItsAnnouncedName*` |
| By reading: a malformed address in `nmos_registries` would end a node, and a path would be dropped. | Only the scheme was checked. | The file is refused. | `plant_test` |

**Still open,** each with a known issue in `e2e.LongShow`. GStreamer's `sdpdemux` ends after about 25 s without packets; `udpsrc` with stated caps is left to try.
`fabric-node@régie` passes its name escaped, and `%I` would spoil hyphens instead; the program could undo the escapes itself.
