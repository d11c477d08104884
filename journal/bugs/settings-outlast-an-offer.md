# A node with many IS-05 settings never handed over

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** A controller had connected 600 destinations, with SDPs. Four of four hand-overs were refused, and the node played on.

**Cause.** Every offer carried every setting, over a megabyte, and stands for only 2 to 4 ms.

**Fix.** A successor gets them all while it rehearses. Once it is ready it gets only later ones, and the sum of all their revisions. If its own sum
differs it is no longer ready, and gets them all again.

**Cost.** Two fields in what a node leaves to its successor.

**Test.** `Settings.ThatASuccessorHasHadAreLeftOutOfItsOfferButStillChecked` checks what is sent. Virtual time charges nothing for an offer's size, so no
test in CI shows the refusal itself. On real processes, with 1,200 receivers connected (2 MB of settings) on a busy host, release 0.5.0 refused three of four
hand-overs. With the fix all four went through, with no marked frame on the output that was watched.
