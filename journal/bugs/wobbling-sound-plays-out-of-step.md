# Sound whose timestamps wobbled played out of step

Found by a model that tested foreign inputs on real processes, and had written none of them.

**How it showed.** Under RTCP, timestamps that went 0.25 ms to and fro twice a second played 12 samples out half the time, unmarked.

**Cause.** [The fix for playlists](playlist-loses-lip-sync.md) believed each jump before asking whether it was a wobble.

**Fix.** That is asked first. The second jump takes off the first too, unless reports or the picture have already moved the sound.
Until the second comes, [the sound is marked](believed-step-plays-out-of-step.md).

**Wrong guess.** Reports were at first left to judge wobbles. One that left just ahead of the next jump then put the sound out for good.

**Test.** `Playlist.IsNotFoundInTimestampsThatWobble`.
