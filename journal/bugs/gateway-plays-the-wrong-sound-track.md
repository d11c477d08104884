# A gateway played the wrong sound track

Found by a model that tested gateways and had written none of them.

**How it showed.** A feed with two sound tracks, joined midway, put its second on air.

**Cause.** The gateway kept the first stream of each kind from which a packet arrived. That depends on the moment of joining.

**Fix.** The feed's tables decide: the first programme with a picture, and the first sound track that it lists.

**Cost.** Packets that come before the tables are not used.

**Test.** `test_a_feed_that_is_joined_midway_plays_its_first_sound_track` in `tests/gateway/with_ffmpeg.py`.
