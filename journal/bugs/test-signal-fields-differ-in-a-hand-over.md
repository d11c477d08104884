# The test signal's two fields differed in a hand-over

**How it showed.** The seeded search found one `corrupt` frame of interlaced JPEG XS as its source's node handed over.

**Cause.** Both fields bore the capture time, and the judge required them to be equal. The old process sent one field and its successor the other, and each reckons true time by itself.
A real source's bytes are the same in both processes, and a progressive picture bears the time only once.

**Fix.** The second field bears a time of zero. The judge requires that, so it still checks every byte.

**Test.** `drills.seed-2100000010611`.

**Still open.** A packet of a tiny H.264 picture can end inside the capture time and its check, with the same result: `drills.KnownIssue.seed-2100000041758`. The successor would have to inherit the times of the frames under way.
