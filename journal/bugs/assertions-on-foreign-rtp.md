# Two assertions rested on what a foreign sender does

Found by a model that reviewed the code, and had written none of it. Had either failed, one sender would have taken all of a node's outputs off air.

`StepBridge::bridge` asserted that a measured step leaves sound where it was. If it does not, the stream now starts afresh, which counts as a start and a jump.
`Legs::offset_of` asserted what each of its callers checks, and has an answer without it, so that assertion is gone.

**Test.** `HostilePackets.OfSoundOnTwoLegsEndNoNodeAndItPlaysAgain` draws steps of up to half the timestamps' range, among short, lost and reordered packets.
It reached neither assertion before the change, so no stream is known that does.
