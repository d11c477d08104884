# A link that carried only big pictures showed no loss

**How it showed.** One picture of 100 Mbit/s crossed a 15 ms link that lost 0.1% or 1%. Its destination kept losing frames, but after 7 s the link's loss still read 0.
`why` named no link, and said that the route needed 19 to 26 ms of its 40. With 39 Mbit/s it named the link, and asked for 80 ms.

**Cause.** Hellos counted only the datagrams of shared batches. That left the Syncs, which are too few: at 1% they had not lost the four that make a figure.

| Option | Outcome |
|---|---|
| count big datagrams in the hello too | Not built. They come by other sockets, so the count would be out by a slot, which is 5% of that between two hellos. |
| count the gaps in each stream's numbers | It would blame every link after the lossy one. It is used only to tell that a link which queues, and drops every hello, is full. |
| the sender says how many packets it sent of a span of each stream's numbers | Chosen. It needs no order between sockets, and a lost message costs only its own sample. |

The same plant now reads 0.09% to 0.13% from 2.5 s on, and `why` asks for 81 ms. A router's kernel keeps its count in one word with the newest number, so the two always agree.

**What failed.** The first versions made up losses of 1% to 59% on a clean link into a router whose kernel forwards. They missed what the kernel had received, then the last batch before a leave,
and then packets that had been overtaken. A kernel says how many passed, and not which. So while packets reach it out of order, only the Syncs measure that link.

The tests are `BigLoss`, `SpansSent` and `SpansHeard`.
