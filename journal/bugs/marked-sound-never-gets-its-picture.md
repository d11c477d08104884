# Foreign sound stayed marked though it could have been put in step

Found by a model that tested the fixes and had written none of them.

| How it showed | Cause | Fix | Test in `nmos_node.Pairs` |
|---|---|---|---|
| Sound that first played beside another sound never joined its only picture. | It already followed that sound. | Sounds that follow no picture go together to the first that one of them is played with. | `test_sound_that_first_plays_beside_*` |
| Connecting the stream again, as `fabric why` advises, kept the shared spare. | The destination that asked counted as one that plays the two together. | Only other destinations count. | `test_sound_that_is_marked_gets_*` |

**Cost.** In the first case the other sound moves too, which marks a frame.
