# A second sender with the same SSRC was mixed into the picture

Found by a model that tested plain RTP and had written none of it.

**How it showed.** Two senders on one port had the same SSRC and timestamps from the epoch. Most unmarked pictures held rows of both.

**Cause.** The runtime did not pass on where a packet came from, so senders were told apart by SSRC alone.

**Fix.** A sender is its SSRC with its address and port, through a hand-over's relay too. A stranger's packets are also kept apart from the sender's own
odd ones. They had shared one place, so a second sender could keep the first's step from being confirmed.

**Cost.** A sender that keeps its SSRC and changes its port plays again only after the input buffer and a frame of silence.

**Tests.** `SecondSender.*` in `edge_test`.
