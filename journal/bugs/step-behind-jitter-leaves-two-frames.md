# What 1,200 more seeds of the clocks showed

Found by the seeded search, once the judge excused no lasting mute while one plane is sound. All are **open**, and none is traced.

| How it shows | Seeds | Test |
|---|---|---|
| A venue steps by 57 us behind 38 us of jitter in both planes. About 0.4 s after the jitter ends, two frames play 21.3 us apart. | 1 | `drills.KnownIssue.seed-32000005607` |
| One plane has a fault, and 2 to 12 frames are muted. The suspect is noise in the other, which then confirms alone. | 14 | `drills.KnownIssue.seed-32000001707` |
| Over 5 s after the last fault, a route does not show `both`. Three of the seeds had passed on an earlier build. | 4 | `drills.KnownIssue.seed-32000002619` |
