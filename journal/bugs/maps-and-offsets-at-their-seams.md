# Channel maps and link offsets, where they meet other parts

Found by a tester, on real processes. About 1,300 mapped cuts beside slews, hand-overs and failovers were right to the frame and the byte. These were not.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An IS-05 activation that changed nothing turned `cam@1` into `cam`, and so aired channel 2. | The node's NMOS view held only whole flows. | An activation of the flow that plays keeps its channels. | `e2e.ChannelMaps` |
| An edit of `tolerance` or `plane` silently undid `fabric offset`. | Offsets were carried by id, and a replaced destination has a new one. | It starts on its namesake's offset, unless the file states another. | `Offsets.OneThatWasAskedForOutlastsItsDestinationsReplacement` |
| `fabric offset` returned before the offset was in force, when it was repeated, or resent its own request on a busy host. | It waited only if the answer listed a retiming, and a repeat lists nothing. | It also waits after an answer with no changes. | `editions.EndToEnd.Offsets` |
| After a restart with a `pick` that the routed source lacks, takes of the other levels were rejected. | Admission checked the formats of the whole route. A drain likewise took it for one that did not play. | A level that is left alone, and cannot play its flow, counts as empty. | `e2e.ChannelMaps` |

**Open, in wording.** Where a `tolerance` is exceeded, status still says "wider than one sample". On a busy host, `why` once gave bounds of 9.8 and 2.0 us as exceeding 50 us. That was not traced, and has no test.
