# An edited sender counted as another stream

Found by a model that tested the latest fixes and had written none of them.

**How it showed.** A source's registered sender changed only its colour, and an undo back to that source was skipped. The sender of a `"*"` source changed only its label, and a salvo for a near frame was rejected.

**Cause.** To the registry an input is opaque, so any rewrite is a new stream. [One fix](registered-hdr-sender-is-restated-as-sdr.md) made a new colour a rewrite, and [another](freed-source-airs-its-last-device.md) made takes of a `"*"` source wait after one. Both stay, since their bugs were worse.

**Fix.** An undo no longer asks whether a source that names its sender has a new stream. Saved salvos never did. So it also goes back if another device has taken that name since.

**Left open in 0.6.0.** Both refusals, for a `"*"` source, which may really have another device. The registry keeps only an input's last value, so it would have to store when the stream itself last changed. That changes a stored format, and was not tried.

**Closed** by [recording the fact](../stream-tags.md).

**Tests.** `TakenSenders`.
