# One flipped bit hid as-run lines, or left them missing for good

Found by a model that tested the log and had written none of it.

**How it showed.** A bit in a block's terms hid a destination's lines, with no gap. A block that failed its checksum was never fetched again.

**Cause.** Nothing by which a block is found had a checksum, and a question told nobody of what it met.

**Fix.** Terms are sealed with their second and a checksum, and a block with a broken seal is read whatever is asked for. A search that a damaged key leads astray ends beside that key,
so the rows on both sides of each end are held to their seals. Sightings are kept twice. An unreadable block is written off in the ledger, which makes its second a gap.

**Cost.** 13 bytes a block, and a second row for each sighting.

**Rows that 0.7.0 wrote** have neither, and were at first trusted. Now every question reads them, and trusts a period's sightings only if they are marked complete. The writer seals them from their
items, 1 MB at each write, so a month of Larkspur takes about 20 hours by that arithmetic. Until then, a question about a quiet destination reads all the rest.

**Tests.** `as_run.StoredLog.DamagedTermsAndSightingsHideNoLines`, `...DamagedTermsWithoutASealHideNoLines`, `...AnOldFileIsSealedFromItsItems`, `...NoFlippedBitOfASecondHidesLinesUnnoticed`, `as_run.KeptLog.ADamagedBlockIsFetchedAgain`.
