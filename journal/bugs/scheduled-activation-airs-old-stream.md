# A near scheduled activation aired a spare's last stream

Found by a model that tested the clients and had written none of them.

**How it showed.** An activation 100 ms ahead took a spare that had just been freed. Its destination played the old stream, unmarked, for up to a link offset.

**Cause.** Only an immediate activation waited for the new stream to get through the input buffer and the link offset.

**Fix.** A scheduled one waits as long, if its spare had another stream.

**Cost.** Such an activation can be later than its time, which its reply says.

**Test.** `test_a_near_activation_waits_until_its_spares_last_stream_has_passed` in `nmos_node.RestingSpare`.
