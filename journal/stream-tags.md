# A route names its stream

## The problem

A spare input is a place that carries one foreign stream after another. A route named the spare, and meant the stream that it had then. Nothing recorded
which, so the registry guessed who might still need a stream: from takes that waited, withdrawals, put-backs, salvos that a lock might yet withdraw, and
the age of an input against that of an undo or a saved salvo. The node guessed too, from which of its destinations were astray.

Each fix for 0.6.0 added a case, and four ways to air the wrong stream stayed open. In all four, two nodes had heard different parts of the log, which
no rule in the registry can prevent. The same guesses refused valid work: a new label counted as a new stream, and so a colour could not change.

## The design

- A stream has a 32-bit **tag**, which is a digest of its sender's id, legs, source filter and payload types. For a `"*"` source it is of the sender's group,
  as that was called when it was taken. A source that names its sender has none. A count would repeat after a restore.
- Takes, bases and what an undo goes back to carry a tag for each level. A saved salvo keeps a digest of each input with its tag.
- The spare's node puts the tag in each run's label. Playout marks a level whose packets bear another, and a take waits for packets that bear its own.
- A spare is busy while any timeline names it. An activation waits up to 1 s for a take that has just left it to be settled.
- A route to a spare that has no stream yet gets the first that comes, in the entry that brings it.

Playout alone keeps the promise. The other rules only keep frames from being marked.

## Options

| Where the route has it | Cost | |
|---|---|---|
| in each flow's id, as 64 bits | About 110 files handle those ids, and every level of every route would double. A conversion would drop the tag unseen. | not built |
| one for each flow of a timeline | A base and a take can name one spare for two streams, as in a restore. | not built |
| beside the flows, and empty if there is none | 24 bytes in a take, and no allocation or bytes on the wire for an ordinary route | chosen |

| Where the packet has it | Cost | |
|---|---|---|
| 4 more bytes in every label | The booked rate of Larkspur's sound rose from 946 to 979 kbit/s, and of its pictures from 519 to 529. A plant that had fitted its links might not. | built first, and dropped |
| in the clock stamp | A locked stream uses all its bits. | not built |
| a count of 0 announces a longer label | 5 bytes in a spare's runs, and one branch for the rest. They are not booked, which is 0.3% of a full-size picture. | chosen |

## What else became a fact

**Who sends.** A registered sender's port can pass to another device, and the node learned that only by polling. Now an input admits a new address or SSRC
after one scan of the registry. At first only a sender that would start the stream afresh was checked. That failed its test: two senders that are locked to one
time, with one SSRC, run on from each other exactly, and pass for one sender at a new port. So a new port is checked too, and costs a look-up's worth of media
unless a twin leg covers it. To demand that its own sender be registered muted a device that had left the registry before it first sent, so the first
sender on a port that nobody claims plays.

**Colour** is a setting of its own, tied to the tag, so it lands on its frame and a cancel withdraws it. A flow's version had been its input's revision, which
does not move when a scheduled value lands. It is now that plus the time of the colour in force, since both only grow.

**Activation times.** A timeline keeps, for each level, when it last changed and by which salvo. A sender that hears of its activation late begins on the next
frame, and its node writes that beside its staged values.

## Wrong guesses

- Preferring a spare that no timeline names looked free. But a node hears of that 200 ms late, so it would pass over the spare that had just been left, every time.
  It now avoids only one whose takes are slow to be settled.
- With tags, a restore seemed able to change a spare's stream at once. Its salvo cuts up to 2.3 s later, and a destination that stayed on the spare was
  marked for all that time. The input now says when it begins, and the gap is the input buffer and two frames.
- The rule that a take waits out a spare's last stream could not go. Without it, a take on a long link offset would miss frame after frame.

## How it is checked

`SpareSearch` draws activations, takes, undos, cancels, locks, restores and cut-off nodes. Every sample of a simulated stream is that stream's number, and the
test reads the rings, so it trusts no tag. All of 1,000 seeds passed. With playout's check left out, 10 of 100 played a stream that was not meant.
