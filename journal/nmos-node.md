# IS-05 on top of the log

**Problem.** An IS-05 activation says more than a route does: addresses, an SDP, a mode and a time. Senders, spare inputs and audio
trims have no route at all. A node has no disk, and must come back from a restart doing what was acknowledged.

## Where the parameters live

| Option | Why not, or why |
|---|---|
| A file on the node | It can disagree with the log after a crash between the two writes, and is lost with the machine. |
| A note on each take | Cancels and failures would come free, but every take would grow, and senders and trims have no take. |
| One value for each key, in its own entry | Two entries are not atomic, and a cancel has nothing to go back to. |
| **The last three values for each key, carried by the salvo's entry** | One entry, one frame and one cancel. A salvo with no settings costs nothing more. |

These were weighed on paper, and only the last was built. Three values are the one in force, a scheduled one, and its replacement
during a partial cancel. The registry does not read them. A node believes a receiver's record only while the destination really plays
the flow that it names, which is all that `/active` needs to follow salvos from elsewhere and takes that fail.

## Other choices

- **Cancelling one receiver of a bulk.** The log cancels whole salvos. A counter-take on the same frame would also undo any salvo made
  in between. So the rest is asked for again, and then the first salvo is cancelled. If the node dies between the two, all
  still fires, and no cancel was acknowledged.
- **Spare inputs, not new flows.** Flow ids, admission and trunk labels come from the plant file, so a foreign stream borrows a
  declared flow. Rebinding the spare that is on air would save one, but the cut could not land on a frame.
- **The registry says which spares are lent.** A node sees only its own destinations, so at first it rebound a spare that another node
  still played: a wrong source. Grants now list the lent spares, and the leader refuses a rebinding that races with a take. The refusal alone
  would not do, since the node would pick the same spare each time. Pushes would need a per-node revision for other nodes' takes; a grant needs none.
  A cancel used to put back the spare's earlier stream, which was the same fault by another way, so a binding now outlasts its salvo.
- **A spare stays claimed after a 504**, for up to a minute. The first version freed it at once. A benchmark run that lost its quorum (on a shared
  machine, at a load average of 386) prompted the question: if that salvo commits late, its receiver plays whichever stream took the spare next.
- **`"*"` never takes a second device by itself.** Reusing a vanished sender's source would put a stranger on air under a known name.
- **Senders forward the captured packets** without the clock stamp. Going through a playout would add a frame and a link offset.
- **A mirror on the web thread.** The machine's thread posts what changed, and only after the first request. No lock is shared.

## What the suite found

The first runs had no failure, and 39, 59 and 56 passes.

- Two warnings: a relative activation of 200 ms was rounded up to the next frame, so it was not yet active after 200 ms. A relative
  time is shared with no other device, so it now rounds down. Absolute times still round up.
- The rest of the gap was optional fields (constraint set labels, asset tags) and SDPoker not being installed.

After those changes: 42, 62 and 56.

Beside nmos-cpp, in a private namespace: a node registered all its resources with nmos-cpp's registry, and a `"*"` source took the
example node's two-leg data sender and refused its other senders by format. That example sends no media, so nothing was played from it.

## Cost

Thirty bulks, as `bench/nmos_peers.py bulk` makes them, on a shared machine at a load average of about 400: a bulk of 500 with an SDP in every item took 47 ms at the median
(37 to 76), and a single PATCH 14 ms (5 to 24). Both include the wait for the frame. An earlier run, at a like load, lost its quorum and gave no figure.
Two later runs, at loads of 43 and 72, gave medians of 62 and 49 ms, and at worst 120. The web threads use about 30 ms of CPU a round, with no
hot spot but the allocator: every item's staged document is a JSON tree, and the mirror copies its records.

Beside nmos-cpp on an idle machine the median was 60 ms against 334. A profile of the web thread is flat: reading the request, the SDP and
the patches is half of it, and copying records in the mirror the other half. The rest of the time is the log and the wait for a frame.

## One version in two APIs

The node counted versions itself, and the replicas used their paging stamps, so one receiver had two versions, and after a foreign SDP
two senders.

| Option | Why not, or why |
|---|---|
| Nodes report each document | A mirror in every node, and log writes for every route change. |
| The node asks a replica | A node that is cut off could not answer. |
| **Both work it out from the log** | The timeline keeps the instant of its last cut: 8 bytes a destination, and a restarted node is sent it. |

All levels of a destination share the version, so a breakaway renews receivers that it left alone. An instant for each level would
make every timeline longer. A restore can turn a sender's version back; the node then registers afresh with an outside registry.

## A freed source

`"*"` guarded only against a sender that left. Once an operator freed the source, it took the next sender while destinations still played it.
Refusing to free a routed source would break scripts, and races with a take. Instead the source stays empty while routed: the node checks, and so does
the leader, because a node hears of other nodes' routes only every 200 ms. A source that never had a sender is exempt, or first routes to it
would keep it empty for ever.

The node's list of senders also lost departed ones only every 30 s, so a freed source could go straight back to the device that had just left.
It now scans before every change.
