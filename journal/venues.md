# Encrypted links, and venues that dial in

## The problem

A model that tried 0.8.0 as a buyer would could not put a venue on the internet. A link was known by its neighbour's address, so behind NAT it carried nothing, while the node was still
`alive` and `up` said that it played. 54 of 58 large packets in a capture held the clip's bytes. Every machine held the admin token and the one link key.

## How a link is encrypted

| Option | For | Against |
|---|---|---|
| Whole DTLS records | Nothing of our own on the wire | One ordered state for each link, which a router's 16 threads would share. It hides the stream, by which the kernel deals big pictures to shards. OpenSSL cannot hand a session to a successor. 37 bytes, so the largest packet no longer fits 1500. |
| SRTP, by libsrtp2 | A known format | A trunk's datagram is not RTP. It needs a 12-byte header of its own and a 16-byte tag, which is 2 too many. |
| WireGuard, or any tunnel device | HTTP would come free | It needs privileges, and routes on every host of the hub. PTP would be stamped outside it. |
| Keys from the link key and the seal's counters | No round trips | It is a handshake of our own, and a stolen key opens old recordings. |
| **DTLS for the keys, and AES-GCM for each datagram** | As DTLS-SRTP. Batches, shards and hand-overs work as before. | The framing and the replay window are ours. |

Only the last was built. It adds 26 bytes, which is just what the largest packet leaves of 1500, so no plant file changes. The handshake uses a shared secret with X25519, and no certificates: each flight is then one
datagram, and a lossy line needs only "send it again". We repeat the flights ourselves, since OpenSSL's timer follows the host's date and cannot run in virtual time.

One replay window for a link would not do. Shards are emptied at different times, so a big stream can pass another by many thousands of datagrams. Each stream and channel has its own counter.

A node that hands over may carry on if its successor fails, so both could use one counter. Each successor is given a *life* that is part of the nonce.

## What it costs

`build/cipher_bench`, on one core of a 2.6 GHz Zen 5 that other work shared, built with Clang at -O1. Intel's figures are the range of three runs, and OpenSSL's are from one.

| Nanoseconds a datagram | OpenSSL 3.0 | Intel's multi-buffer library 1.3 |
|---|---|---|
| encrypt 1,446 bytes, in batches of 44 | 666 | 149 to 167 |
| encrypt and decrypt them | 1,353 | 326 to 352 |
| the same for 100 bytes, alone | 837 | 243 to 265 |
| cycles a byte at the stated clock, to encrypt a full batch | 1.2 | 0.27 to 0.30 |

OpenSSL came first, as it was already linked. Version 3.0 does not use the 512-bit AES instructions, and spends about 300 ns a datagram on its own layers. That would have added 0.25 of a core for each 1080p50 flow
to a router's 0.13. The bare call to Intel's library takes 120 ns, so little is left to gain. Both stay, for other processors, and a test holds them to the same bytes. A handshake costs 0.3 to 0.4 ms, both ends together.

On a real hop, `bench/cabled.py cost --unprivileged --flows 2`, alternately without and with `--encrypt`, gave 3.0, 2.9 and 2.9 flows a core in the clear, and 2.2, 2.2 and 2.4 encrypted. That is 0.07 to 0.12 of a core more for
each flow, where the table predicts 0.06. The machine was overloaded: one clear run and two encrypted ones had late packets.

## Who may dial in

| Where the record is kept | Why not |
|---|---|
| In the plant file, as WireGuard's peers are | Spending an invitation would edit the file, and the administrator's next `apply` would undo that. |
| In the replicated log | A hub would need the leader to spend an invitation. It is the stricter design, and the one to take if hosts ever need history. |
| Certificates from the plant's authority | Its key is kept off the hosts, so nothing on air can sign. Revocation would still need a list. |
| On each hub alone | A hub that was down would never learn of a revocation. |

So replicas and hubs each keep a roster, and each hub merges its own with every replica's once a second. The later invitation or revocation wins, and of two claims the earlier. Secrets follow from the link key, so no roster
holds one. The price is that two machines which spend one invitation at two hubs both get in, until those hubs have heard of each other.

A venue's control goes [by its links](control-by-the-links.md). Its node checks no token, so the registry lets it take only to its own destinations.

## A trial

A node behind NAT, on lines of 25 and 40 ms each way that each lost 1%, with a link offset of 400 ms. Its first take was accepted 2.4 s after `fabric join` began. All 48 later takes were accepted: with both lines, with red cut,
with blue then given another address, and with red back. The output lost no frame to the cut, and one while blue, its only line, changed address. This was one run.

## Wrong guesses

- With encryption on, the end that waits to be called sent nothing, so a NAT on a link with no `dial` was again named in no log. It now knocks once a second.
- "No link up" was the first idea of `isolated`. It misses a truck with its own router, whose links to its nodes are up. The test is now whether a process is joined to the largest part.

## Lines that drop full-size packets

Clocks and hellos are small, so such a line was `up` and its node `alive` with no picture crossing. Padding every hello would take the line down altogether, and with it the only way to send the venue a lower `mtu`.
So a padded probe goes ahead of the hellos, five times a second. After 16 hellos in a row whose probes were lost, the link is down for media, and control crosses it in packets of 576 bytes. A line that is coming up gets no such grace: with it, the venue was `alive` for 0.7 s. Only dialled links are probed.

On namespaces that dropped everything over 1,400 bytes, a lower `mtu` was applied on air to each link in turn, and the picture then played. To try that, set `gso_max_segs 1` on the veths, or the filter sees whole batches.

## A rebuilt plant

The roster is outside the log, so backups lacked it. They now hold it, and a restore merges it as a hub's is merged. It has no secret: the keys follow from `link.key`.

## An independent check

A model that wrote none of this followed the manual on real processes, twice, in a build from before the release. The venue was behind two NATs with random ports, each losing 2% both ways, and dialled a name.
The kernel had no netem, so the lines had no delay. Pictures were 32 by 8, and were read back from the output's RTP.

| Step | Seen |
|---|---|
| From `apply`, through `invite` and `join`, to a camera on the programme | 2.2 and 2.5 s, by script |
| Captures of both lines, of 8 to 10 MB each | No marker text, run of pixels, run of samples or destination's name. The same search found the marker 470 and 464 times in plain RTP. |
| Four takes on two lines, four on one, four after its public address changed, and four after its own did | All 32 cut, with no black picture |
| A freelancer's take, override and booking of the programme | Refused. Their monitor switched. |
| A camera dies | 3 black frames, then its fallback, and back after it returned |
| Both lines fail | 3 black frames, then the slate. Takes were rejected. |
| Two matches for tomorrow, on a link with room for one, with the venue off | Accepted. A third that overlapped was refused, naming the link and the first. |
| The invitation again; the admin token in the venue's folder; `--revoke` | Refused; not there; off air within about a second |

In one more run, a destination at the venue fell back while it was cut off, and the as-run log had it on its return. A booking that fell due meanwhile cut 0.6 s after a line came back.
Killed and started on one line, the venue cost an output 72 frames. No fault was found. Narrow lines, long lines and full-size pictures were not tried.
