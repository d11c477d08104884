# A forced recovery switched back an output whose node it heard

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** The survivor lacked one take, but had as many entries as the node: its own new catalog, or requests that it had taken as a deposed
leader and never committed.

**Cause.** Whether a node was ahead was judged by a count.

**Fix.** The log is replayed, and each node is compared with it at the node's own revision (`registry/core/adoption.cpp`). A destination that plays
something which that timeline does not explain is adopted as it plays. One that is explained keeps the later takes, which may have been acknowledged.

**Cost.** None.

**Test.** `ForcedRecovery.KeepsWhatPlaysThoughTheSurvivorHoldsMoreEntriesThanTheNode` in `editions_test`.
`KeepsAnAcknowledgedTakeThatItsNodeHasNotReceived` guards the other side.
