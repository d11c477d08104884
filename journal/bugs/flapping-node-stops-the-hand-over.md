# A node that kept dropping out held up the hand-over of the lead for another

Found by a model that tested the core and had written none of it. One node was out of every replica's reach for 1.5 s in each 2 s. A leader that alone had lost
another node then kept the lead, and rejected that node's takes, for 16 to over 30 s.

**Cause.** A follower's list of lost nodes is up to a second old, and was compared with the leader's present one. Each mismatch began the wait of 2 s again.

**Fix.** A node that the leader had itself lost within the life of a report is not held against the follower.

**Cost.** A node that the leader loses every 2 s may be given up for one that it does not hear at all.

**Test.** `OneNodeFlaps.TheLeadIsHandedOverOnceForAnother`, at eight phases. It failed without the fix.
