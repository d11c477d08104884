# After one hiccup, a big step of sound was believed

Found by a model that tested foreign inputs on real processes, and had written none of them.

**How it showed.** Under RTCP, sound was held up once by 50 ms, and then its timestamps stepped by 80 ms. It played 80 ms out until the next reports, unmarked.

**Cause.** [The fix for playlists](playlist-loses-lip-sync.md) believes a jump that is within twice the scatter of arrivals, and took the greatest recent scatter.

**Fix.** It takes the least of the last three windows. A sender's bursts are in all of them, and one hiccup in two at most.

**Test.** `Playlist.IsNotFoundInABigStepAfterOneHiccup`.
