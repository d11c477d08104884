# A plane that was late by part of a frame still counted toward `both`

Found by a model that tested the media path and had written none of the code.

**How it showed.** Blue gained 55 ms on a 40 ms link offset. Status said `both` in every reading, and with red dead 99 of 100 frames were black.

**Cause.** A plane was looked at only when a report was made. Reports are a whole number of frames apart, so they kept meeting the same part of the
frame.

**Fix.** `Punctuality` judges every frame by playout's own rule: had this plane alone brought its packets, and for two clocks its word, by the due
time? A plane that is still behind when the frame is written is looked at again when it is due. A route is `both` only once each plane has been on
time for it.

**What failed.** Timing packets as they are read cannot work, since a node reads late on purpose when it has the frame already. Asking only for word
by the due time left `both` on a plane 42 to 50 ms late, where a spoilt exchange then cost about a frame a second. Such a plane must now show 15 ms in
hand. The extra wake-up also changed the timing of `drills.replant-moves-flows`, and showed that packets which a moving path brought by repair were
charged to the new path as a loss. They no longer are.

**Cost.** One more wake-up a frame while a plane is behind. [A plane that is late now and then](often-late-plane-shown-as-both.md) took a second fix.

**Tests.** `diagnosis.LonePlane.APlaneThatIsLateByAnyPartOfAFrameIsNoProtection` and `APlaneWhoseWordOfTheClocksComesLateIsNoProtection`. Each reads
status, and then kills the other plane.
