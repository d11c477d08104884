# A systemd unit could not start a process whose name has an accent

Found by a model that followed the manual and had written none of it.

**How it showed.** `fabric-node@régie` ended with an unknown name.

**Cause.** systemd passes the instance escaped. Its unescaped form would break every name with a dash.

**Fix.** `--name` reads those escapes.

**Test.** `e2e.LongShow` gives the name as systemd does. It was not run under systemd itself.
