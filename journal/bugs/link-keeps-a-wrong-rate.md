# A link kept a wrong rate for good

Found by the seeded search, seed 510001367 with the theme `clocks`.

**How it showed.** A site stepped while its links were 284 us longer than usual, and they came back as they were being measured afresh. The site's bound stayed at 0.45 ms, and its audio was muted with no end.

**Cause.** The change fell in the warm-up's last block, which bent the rate. By that rate every later block looked too short, as if it held a small step, and was left out. Only blocks mend the rate.

**Fix.** Two blocks in a row are never left out. A link that is blunt just after its warm-up, with steady round trips far under its first block's, is measured afresh.

**Cost.** None. **Test.** `drills.seed-510001367`.
