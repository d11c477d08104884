# Rows numbered past the picture were no longer counted

Found by a model that tested the fixes and had written none of them.

**How it showed.** With rows numbered as SDI lines, `edge_packets_malformed` stayed 0.

**Cause.** The fix that starts a stream with a picture's beginning dropped every other packet before it was checked.

**Fix.** Those that lie outside the picture are counted. See `Rows.ThatAreNumberedPast*` in `edge_test`.
