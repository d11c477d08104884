# Sound of another format played for one packet

Found by a model that tested plain RTP and had written none of it.

**How it showed.** A sender went from 2 to 8 channels in a frame's last packet. That frame played unmarked, with the wider packet read as stereo.

**Cause.** Only the next timestamp tells how many instants a packet held. The survey waited for four such packets, and kept what it had stored meanwhile.

**Fix.** One packet of the wrong width takes back all that has been stored since the last of the right width. The packet's size is not used, since another
format can have the same. A last packet that no other follows cannot be checked.

**Cost.** A timestamp that happens to look like another width costs the packet before it too.

**Test.** `WrongSound.IsTakenBackOnceTheNextPacketShowsIt` in `edge_test`.
