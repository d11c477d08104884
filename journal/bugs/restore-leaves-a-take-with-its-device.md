# A restore just before a third party's take stops its sender (no fault)

A lead of a model that tested the connectors, followed up by one that was fixing them.

**How it shows.** A restore comes in the last second before a third-party receiver's take. The device cuts, but the backup has that sender disabled, so it gets nothing.

**Why it stays.** A salvo that a device may hold is spared on purpose, so that it cuts whole, and the restore cuts after it. The receiver is then where it would be had the restore come a second later.

**A wrong fix.** Taking the take back from the device worked, but the plant's own takes of that salvo are spared, so it would split a cue. It was removed.
