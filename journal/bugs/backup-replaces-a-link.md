# `backup` replaced a symbolic link

Found by a model that tested the clients and had written none of them.

**How it showed.** The link became a plain file, and the file that it named kept the old backup.

**Cause.** The new file was renamed over the name, whatever was there.

**Fix.** Links are followed, and anything but a plain file is refused.

**Cost.** None.

**Test.** `Commands` in `tests/app/launch/several_hosts.py`.
