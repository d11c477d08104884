# A gateway was live while it sent silence

Found by a model that tested gateways and had written none of them.

**How it showed.** After a change of codec, or at one picture a second, a feed's sound left as unmarked silence, and the gateway was `live`. When a 5.1 track went to stereo, the commentary moved from channels 7-8 to 3-4.

**Cause.** The synchroniser began each frame with zeros, and `live` counted only pictures. Places were dealt again for every frame, among the tracks that could be decoded.

**Fix.** One rule: every track that a connection has listed claims a place for good (`Lineup`), and a level is sent only for frames in which all of its claims are filled. Its node marks the rest, as for any absent input.
The rule looks at samples, not at causes, so a cause that nobody foresaw is marked too. The reader supplies only the words.

**Choices.**

- The width of a track that was never decoded is not guessed. It used to count as stereo after 3 s, which put the tracks after an E-AC-3 5.1 on its channels. The levels that depend on it are now marked.
- The status is `waiting`, with the cause as its reason. A new status would have needed a change to the control protocol, for the same alarm.
- A frame that is left out skips its RTP sequence numbers. Without that the node took the gap for a step of the timestamps: losing 40 ms of packets marked 5 or 6 frames, and now marks 2.
- libavformat keeps a PID's first codec, so `Tables` reads the PMTs beside it, and the demultiplexer begins again when a PID's codec changes. The PMT's version is no guide, since a restarted ffmpeg keeps it.
- Slice threads for every feed would cure slow pictures, but leave a picture of one slice to one core. Only a feed that states 10 pictures a second or fewer gets them. One that is slow and does not say so is marked, and named.
- Private data that states a language and nothing else counts as a track, since ffmpeg lists PCM and FLAC so. With no language it counts [only if a track follows](../gateways.md#feeds-as-broadcasters-send-them).

**Cost.** One track that fails mutes the others of its level. A gateway that converts or sends out still passes on its destination's marked sound as silence, since plain RTP has no marks.

**Tests.** `Feed` and `Lineup` in `tests/gateway`, in virtual time, and `test_a_track_that_it_cannot_decode_is_marked_and_named`.
