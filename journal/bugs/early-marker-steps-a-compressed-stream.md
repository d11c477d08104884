# An early RTP marker put a compressed picture a frame late

Found by a model that tested panels and compressed pictures and had written neither.

**How it showed.** After one JPEG XS frame with markers on its earlier packets, two frames were black and the stream played a frame later. With one such marker in most frames, 12 to 14 frames of 40 played.

**Cause.** Any marker ended a compressed frame, so the frame's next packet looked like a step back of the timestamps. Raw pictures already check the marker against their rows.

**Fix.** A marker counts only on a packet that can end a picture: in JPEG XS the last of a unit, and in H.264 the end of a slice or of what may follow one. A marker at the end of an earlier slice still counts, since no header says that more follow.

**Test.** `CodedInput.AMarkerOnAPacketThatCannotEndAPictureIsPassedOver`.
