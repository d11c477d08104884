# Two locks that split a salvo that required all (open)

Found by the seeded search. Neither was traced beyond what is here, and no fix was tried.

| Seed | How it shows |
|---|---|
| 2100000046350 | A salvo cuts, the disks are lost, and a backup is restored while one of its nodes is away. A lock there puts back the other node's takes, and the restore cuts to them again 6 frames later. 0.8.0 does the same. |
| 2100000048175 | A lock is sent while a salvo is armed. Another salvo for its destination is then armed for a cut-off node, and the lock waits behind both. It is stored after the first one's frame. |

**Tests.** `drills.KnownIssue.seed-2100000046350` and `seed-2100000048175`.
