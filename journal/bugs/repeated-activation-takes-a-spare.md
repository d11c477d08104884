# An activation that was sent again took a second spare

Found on real processes by a model that tested the last fixes and had written none of them. [A fix](marked-sound-never-gets-its-picture.md) made it.

**How it showed.** A destination played a foreign picture and sound, and a speaker shared the sound. The same activation again moved the destination to another spare, and the next stream got 500.

**Cause.** The node guessed from the routes whether the sound would have to move, and left out the destination that asked.

**Fix.** A spare that is already kept in step with the picture is shared.

**Cost.** Where shared sound is too far from its picture for the buffer, sending it again no longer swaps a marked picture for muted sound. Disconnecting it first does.

**Test.** `test_an_activation_that_is_repeated_keeps_its_spare` in `nmos_node.Pairs`.
