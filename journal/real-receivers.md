# Receivers, networks and controllers that are not ours

A model that tested 0.6.0 as a user, with ffmpeg, GStreamer, two cabled namespaces and a mock device, found these. The project's own tests had missed them because
they ran on one loopback address, and none restarted a node under a running receiver.

## Outlasting a restart

An output drew a random SSRC and first sequence number. After a restart 2 to 5 of 8 ffmpeg receivers dropped every packet as old, some for over 14 s, and the
manual's GStreamer command exited. A picture's NMOS sender kept SSRC 1, and counted from 0 again.

| Option | For | Against |
|---|---|---|
| Store the SSRC and count on disk | A jump can be kept small after any outage. | Writes for every output, and nothing for a node with an empty disk. |
| Number every packet by its time | No state at all. | Frames that a stalled node leaves out would break the sequence, which the manual promises to be unbroken. |
| **A digest of names for the SSRC, and the first number by time** | No state, and a restart looks like loss. | See below. |

Senders number every packet by its time, as their sound and data always did. They can be off for hours, so a count that began by time would fall behind it.

That is not enough for GStreamer. It takes a known SSRC from a new port for a collision (RFC 3550, 8.2), and the kernel chose the port. A port in the node's block
would have moved every port of existing plants, and one above the kernel's range could be an input's. So it is derived, within the kernel's range, which was never safe for others.

Seconds from starting the node until each wrote again, in one run each. Outputs and senders were alike.

| Picture | Down for | ffmpeg | GStreamer |
|---|---|---|---|
| 64x36 | 0.3 s | 0.7 | 0.6 |
| 640x360 | 0.3 s | 0.6 | 0.6 to 0.7 |
| 640x360 | 5 s | 3.0 | 0.6 |
| 64x36, with the port taken by another program | 0.3 s | 0.7 | not in 9 s |

The third row is the cost. ffmpeg compares 16 bits, so a gap of 32,768 to 65,535 packets looks like a step back, and it waits for the rest, as after any loss
of that length. Frames that an output has left out since it started add to the gap.

## A stream for another host

IS-05 dropped a unicast SDP's address and kept its port. A receiver then played whatever the node heard there, as `live`: 62 of 62 frames were another sender's.

To refuse every such file would shut out nodes behind a NAT, and a two-leg file of which one leg is ours. So each leg of a file is placed by its address, or else by
its plane. One for another host is off, and the patch is refused if that leaves nothing or it asks for that leg. A stated `interface_ip` overrides the file, as
any parameter does. The first version checked only the patch that brought the file. But a later one could turn the leg on, or take away the id of a plant's sender
that had excused it, so those are checked too.

A leg's plane had been inferred from its place, which is wrong for an end on blue alone. It is now stored with the leg. Activations stored by 0.6.0 lack it, and so stay
on red, where they have been playing.

## Whether packets leave

The node looked for the receiver among all unresolved ARP entries, and kept send failures by host. So a dead gateway went unseen, and a stale entry on another
interface, or a firewall that refused only RTCP, degraded a good output. Now the kernel's route gives the interface and next hop, only that entry counts, and failures are
kept by host and port.

## Joining again

IS-05 suggests a leave and a join when an activation is repeated. That would lose the packets that came between the two calls, for every destination that shares the spare.
A raw IGMP report needs a privilege. So a group that is silent is left and joined. While one is arriving, another socket holds its senders meanwhile, so the
interface only changes its filter, which IGMPv3 reports. Under IGMPv2 that sends no report, but the switch then plainly has the group.

The first version changed the receiving socket's own filter, with `setsourcefilter`. That looked atomic, but the test lost a packet in 3 runs of at most 120 on loaded CPUs.
This one lost none in 960.

Joining by interface number first broke an old test: a socket that could not join yet had skipped turning `IP_MULTICAST_ALL` off, and heard the other plane.

## A device with two addresses

To try them in turn fails when the first says nothing, since a take has 250 ms. To send the take to both could schedule it twice. So each is asked a GET at once, and the first
that answers gets the take. That costs a round trip, and only for devices that list several servers.

Only a GET follows a redirect, and only within `allowed_networks`. Otherwise a device could aim a PATCH at any path within reach.
