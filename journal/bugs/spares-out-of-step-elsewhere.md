# Spares were not kept in step for another node, or across frame rates

Found by a model that tested the clients and connectors and had written none of them.

**How it showed.** A destination on another node played picture and sound from two spare sources 95 ms apart, unmarked. So did one on their own node, when the
sound's source had another frame rate than the picture's.

**Cause.** A node knew only which of its spares were lent, and paired those by source. And pairing needed equal rates and input buffers, though sound has no frames,
and a buffer is rounded to its source's.

**Fix.** A grant lists the spares that each other destination plays together. Sound follows a picture of any rate, and waits as long as that does.

**Tests.** `Pairs.test_they_play_in_step_at_a_destination_on_another_node` in `tests/web/nmos_node/pairs.py`, and `edge.Spare.OfSoundIsKeptInStepWithAPictureOfAnotherRate`.

**What failed first.** A take an hour ahead paired its spares at once, and so could mute sound that was on air. Spares are now paired from 3 s before their take.

**Sound with two pictures** was kept in step with only the first, and played out of step with the second, unmarked. [Cohorts](spares-taken-at-once-start-out-of-step.md) now mark it there, and
`fabric why` says to give it a spare of its own. See `Pairs.test_sound_is_marked_beside_a_second_picture_*`.

**What failed first.** Two like cameras were then a frame apart in two runs of seven, so the sound was muted beside one. A stream was placed by its first packet, which for a paced sender may be
late in a picture. It now starts only with a picture's beginning. See `Spare.OfAPictureTakesTheSameFrame*`.

**Still open.** If the two pictures come on different frames or at different phases, that sound is muted, where it could often play. Joining the second picture to the others would move a picture that is on air, with its own sound, and could not remove the difference of
the two pictures' phases. It was not built. `Pairs.test_known_issue_sound_plays_with_only_one_of_its_pictures` is expected to fail.
