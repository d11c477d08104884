# A packet of sound that was one sample too long played that sample, and shifted the rest

Seen by a model that tested plain RTP and had written none of it.

**Cause.** A jump of one sample was always taken for a sender's rounding.

**Fix.** After 32 packets of one size, a jump that only undoes one packet's other size is no rounding. The excess is taken back, and the frame is marked.

**Test.** `edge.OddPacket.OfSoundThatIsTooLongOrShortShiftsNothing`.
