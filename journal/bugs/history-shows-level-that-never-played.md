# `history` printed a level that never played

Found by a model that tested the clients and had written none of the code.

**How it showed.** It printed "cam1 -> cam2 (video, audio)" where that audio had no frame. A level with an unknown `from` made the command throw.

**Cause.** The printer ignored a level's null frame, and expected a `from`.

**Fix.** It says which levels did not play, and what is not known. So does the console.

**Tests.** `cli.Print.SaysWhichLevelsDidNotPlayAndWhatIsNotKnown`.
