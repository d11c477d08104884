# After an upgrade, a host with a new disk never joined a plant that had an SDP file

Found by a model that tested the operator's tools and had written none of them. [An earlier fix](sdp-line-ends-strand-host.md) made it.

**How it showed.** 0.5.0 had changed the plant by `apply`, and the SDP file had CRLF line ends. The host's processes stayed `stale`.

**Cause.** Such editions hold the digest of the file's bytes. A start tried both digests against its folder, but only the new one against other processes.

**Fix.** It tries both there too.

**Test.** `launch.Lookout.KnowsItsFileByTheDigestThatFormat2Stored`.
