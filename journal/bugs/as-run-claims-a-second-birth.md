# The as-run log claimed all that a plant had played, and lacked its first seconds

Found by the seeded search, once it drew short power cuts.

**How it showed.** Every replica of a new plant lost power before its first write. The log then began at their return, with no `horizon`.

**Cause.** A replica took itself to have seen the plant's birth if no salvo was on record.

**Fix.** It does so only if it also started with an empty log. A first try went by the date of the first entry, which as a rule has none.

**Test.** `drills.seed-902000001260`.
