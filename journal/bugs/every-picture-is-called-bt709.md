# Every picture was called BT.709

Found by a model that read the manual's limits, and shown by another.

**How it showed.** A source's SDP said BT.2020. Its IS-04 flow, and the SDP of whatever sent it, said BT.709 and SDR.

**Cause.** A flow had no colorimetry, transfer characteristic or range.

**Fix.** A flow keeps those of its SDP file, and its IS-04 flow and sender restate them. A spare's sender restates those of the stream that it has. A destination has
one SDP for all its sources, so it states only what they agree on. Colour is no part of a format, so no take that passed is refused.

**Spares.** A spare's IS-04 flow, and a destination's SDP, were still built from the plant file alone. Both now follow the spare's stored input. The flow's version is the
edition's time plus the input's revision, on which the node, the replicas and outside registries agree. The leader logs each change beside the sender's, which gives it one stamp everywhere.
A stream that is connected again with another colour is stored again.

**Wrong guesses.** The input's time cannot be the version, since a cancelled scheduled activation leaves one that is later than the next. A restore took no revision of its own, and dropped
inputs outright, so the version could stand still or go back. It now takes one, and leaves an empty setting. Calling every spare `UNSPECIFIED` would take the colour from every output of a plant that has one.

**Cost.** Each new stream on a spare picture is one more log entry, once the Query API is in use. A destination's SDP waits up to 1 s for a quorum if a spare could feed its picture.
A saved salvo takes a stream whose colour has changed for another stream.

**A bug of that fix.** A model that tested the clients found that an activation scheduled an hour ahead relabelled the stream on air at once. A cancel left it so, and saved salvos were refused the spare.
An input holds at once and outlasts a cancel. So only an immediate activation now stores a new colour for a spare that plays.

**What is left.** A scheduled activation leaves such a spare its colour even once it has cut: an input has one value, and nothing is logged at the cut. The registry takes no new input for a spare that another node or a third party plays, or that a take waits for, so that keeps its first colour. Storing the colour in a second salvo was
set aside: if that came late, it would put the old stream back on a spare that had been given another. Mixed ranges cannot be stated at all.

**Closed** by [recording the fact](../stream-tags.md).

**Tests.** `nmos_node.Claims` and `SpareColour`.
