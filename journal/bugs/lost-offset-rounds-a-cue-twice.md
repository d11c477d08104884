# A lost change of link offset named a cue one frame late

Found by the search, as `misnamed` in seeds 2100000514178 and 2100000519925.

**How it showed.** A replica's log had a cue, but lacked a later change of link offset. Once it had taken up the nodes' edition, its answers gave the cue's route a frame one too late. Adoption put that right for a cue that its node still held, but not for one that a lost entry had cancelled.

**Cause.** That edition enters the log as a whole catalog. Translation gives a take the first frame that is due no sooner than its old frame was. The old frame was itself rounded up from the salvo's instant, so this rounds twice.

**Fix.** If a catalog brings a change of offset that the log lacks, the cues that wait get their frames from their instants, as they do when the change is applied. No log of a format before 5 has such a change.

**What is left.** A route that is `withdrawn` just then, because its node has yet to confirm a cancel, is still translated from its old frame. No drill has shown that.

**Tests.** The drills `lost-offset-rounds-a-cue-twice` and `lost-offset-renames-a-cancelled-cue`.
