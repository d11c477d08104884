# A restore silenced a third-party receiver, even a locked one

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** The receiver had been taken to a source after the backup. The restore removed that source's sender, and said that no destination would change.

**Cause.** A backup has senders, but no routes of third parties, and only the plant's own destinations were looked at.

**Fix.** Changing the sender that such a receiver plays counts as a cut. A lock stops it unless it is overridden, and otherwise the preview names the receiver.

**What went wrong on the way.** The first fix spared unlocked receivers' senders too, so a restore no longer put back what the backup held.

**Test.** `Waiting.test_a_restore_leaves_a_locked_receiver_the_sender_that_it_plays` in `tests/web/nmos_registry/takes_end_to_end.py`.
