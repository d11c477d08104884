# The API's place beside the machine

## Problem

nmos-cpp falls from 600 to 467 updates a second, and 5 s behind, beside four busy query clients, and takes 103 ms to list
9,000 receivers. A take here has a budget of 60 ms in all, so the API may use well under 1 ms of it, whatever else is asked.

## Three kinds of thread

| Thread | Work |
|---|---|
| web | reads the request, parses JSON, resolves names, writes the replies to changes |
| machine | only `Registry::submit`, or taking a status snapshot |
| query (two, niceness +10) | writes the replies to `GET` |

A handler answers with a function that builds the reply, not with the reply. That one choice lets the server run it on the
right thread, and lets the simulator run the same handlers on one.

A low priority has a danger: a starved thread could send a `live` judged long ago. So the queue is bounded by age as well
as length, and a query that waited over 1 s gets 503. `SCHED_IDLE` was not tried, since a plant that fills its cores would
then have no status when it is most wanted.

## Figures

`build/api_bench`, the reference plant, 500 routes, on a shared machine. Two runs, where there were two.

| | us |
|---|---|
| parse and resolve (Boost.JSON on a monotonic buffer, flat map of names) | 129, 124 |
| write the reply by appending names quoted at start | 29, 46 |
| write it as a Boost.JSON tree, then serialise | 128, 238 |
| every name misspelt: edit distance to all 9,000, for the first eight | 28,800 |
| the same, to a shortlist of 256 | 720 |

The tree would have done for salvos. Appending was kept for the listing, which has 18 times the rows and five times the
fields. Strings are still escaped by the library.

Listing all 9,000 destinations (2.7 MB) from one replica run alone, 101 times with curl, at a load average over 35 on 32
cores: 5.1 ms at best, 13.4 at the median, 79 at worst, and 6.5 ms of the replica's CPU each, its idle work included. An
earlier 21 at a load of 49 had a median of 19 ms and a worst of 966: that is the low priority showing. Reserving the buffer
and remembering the last quoted reason gave 5.6 ms of CPU, within the noise, and was not kept. The goal of 10 ms has yet to
be checked on a quiet machine with a plant that plays.

The wrong guess was that eight suggestions would be cheap. Each cost 3.6 ms, so one sheet with a wrong prefix held a web
thread for half the budget of any take behind it. Counting each name's letters once, and measuring only the 256 names with
the most similar counts, gives the same suggestions on the samples in the test. It is a heuristic, and may miss the nearest.

## Choices in the contract

- **`source` disconnects a level that the source lacks.** Keeping it would leave the old source's captions over the new
  picture. Rejecting would make a source without data unusable on most destinations.
- **A wrong shape refuses the whole request; a wrong name, one route.** A skipped `dryrun` key would cut for real, and a
  skipped `vidoe` column would leave the picture behind.
- **A refusal speaks only of one sending.** If replica A took the request and went silent, and B then refuses it, A's copy
  may still commit. The command line reports `unknown` in that case, because `rejected` promises that it never fires.
- **Lists are bare arrays**, so whether a quorum confirmed the read travels in a header.

## Other sites' pages

Requiring a JSON content type or a custom header would stop forms, but plain `curl -d` too, and neither stops DNS rebinding.
Browsers send `Origin` with every change, and programs do not, so only requests that have one are checked. A rebound page
is same-origin in the browser's eyes, so "the same origin" counts only under a name that nobody else can point here. Its
reads carry no `Origin`, which is why a client on loopback must also use such a name as its `Host`.

## Sheets

libcsv splits the cells. The separator is not guessed from counts of characters, which a title with a comma in it defeats:
each is tried, and the one under which a header row appears wins.

Of 91 other savings of two sheets, 79 gave the same routes and none was misread. Ten were refused with the cause (an empty
file, a missing column and the like). Two had a column headed "Remarks", which is now skipped. Other headings are still
refused, since a column headed "Picture" cannot be told from a remark.
