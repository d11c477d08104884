# A source followed the drift of no stream

Found by UBSan, in `HostilePackets`, before it was released.

**How it showed.** A signed overflow. Without the sanitizer, the source's streams would have been moved by a meaningless time.

**Cause.** The latest of a source's running streams decides a slip, and none was running.

**Fix.** Nothing is moved then. The same test covers it.
