# One route to a resting spare rejected a whole `require: any` salvo

Found by a model that tested the fixes and had written none of them.

**How it showed.** A salvo for a frame 400 ms ahead was rejected whole as too soon. The fix that lets a take wake a spare made this.

**Cause.** The time to wake the spare held for the whole salvo, whatever frame it named.

**Fix.** A spare that cannot wake by the named frame is not woken, so its route alone is rejected, as absent.

**Test.** `RestingSpare.test_a_frame_too_soon_*` in `nmos_node`.
