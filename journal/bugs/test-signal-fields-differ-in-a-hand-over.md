# The test signal's two fields differed in a hand-over

**How it showed.** The seeded search found one `corrupt` frame of interlaced JPEG XS as its source's node handed over.

**Cause.** Both fields bore the capture time, and the judge required them to be equal. The old process sent one field and its successor the other, and each reckons true time by itself.
A real source's bytes are the same in both processes, and a progressive picture bears the time only once.

**Fix.** The second field bears a time of zero. The judge requires that, so it still checks every byte.

**Test.** `drills.seed-2100000010611`.

## A packet that ended inside the time

A tiny compressed picture has packets of about 100 bytes, so one could end inside the capture time and its check, with the same result.

| Option | Outcome |
|---|---|
| The successor inherits the time of the picture under way. | Not built. Its backlog and its own feeds already hold that picture with its own time. |
| The signal makes such a picture a little smaller, so that one packet holds all 16 bytes. | Chosen. The layout and the judge are as they were. |

**Left.** An H.264 picture grows by an escape byte if its time's low bytes are 0 and at most 3. By calculation that is one picture in 16,000, and a hand-over during it would be called `corrupt`. No seed has shown it.

**Tests.** `TestSignal.ACompressedPictureMayBeHandedOverAfterAnyPacket` and `drills.seed-2100000041758`.
