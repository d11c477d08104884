# People have names and limits

**The problem.** A trial as a buyer found that the three tokens were shared and `From` was never checked. So a freelancer with the operator's token overrode the director's lock, under any name.

## Where users are kept

| Option | For | Against |
|---|---|---|
| A file in the credentials' folder, like the shared tokens | No change to the log | It must be copied to each host, so a revocation is neither at once nor in a backup |
| Signed tokens that carry their limits | Nothing to send to nodes | Revoking needs a replicated list all the same, and limits cannot change without a new token |
| **Hashes in the log, copied to each process in its grants** | One order for revocations and takes. A node holds no secret. | The whole list goes to every process at each change, so it is capped at 512 KiB |

These were weighed by reasoning, and only the last was built. A report carries the version that its process has, so a plant with no users sends no more bytes than before.
The client makes the token and sends its hash. So a resend is the same request, a lost answer loses nothing, and no secret is ever in the log.

## Where limits are judged

The first idea was `routing::Requests`, through which every protocol passes. That is the wrong place: an undo has no routes until the leader resolves it, and a node's copy of the list may be old.
So a request carries only its `Caller`, and the leader calls `within_rights` (`registry/planning/rights.cpp`). The web server's check says who it is, and decides only reads. Three things are judged elsewhere:

- The first replica applies the same function, only so that it hints no route that will be refused.
- A cancel's entry names only an id, and the ledger, the recorder and the publisher all act on it. So the first replica judges it after a confirmed read, which costs a named user's cancel one round trip.
- IS-05's staged values never reach the registry, so the node checks the destination too.

Matching 500 routes against three patterns at each end took 0.44, 0.45 and 0.54 ms of CPU in three runs of a bare loop (Clang -O1, on a busy machine). A limited user's salvo pays that twice.
Shared tokens and users with no patterns match nothing. Take times were not measured.

## Ways round a limit that reading the code found

| Way | Rule |
|---|---|
| A lock on one's own monitor cancels the whole of an all-or-nothing cue that includes the programme | The lock is refused. It waits for such a cue's entry if that is on its way. |
| Editing a saved salvo that the director will fire | A save's routes are judged, and a limited user changes only their own |
| Staging a receiver that another controller then activates | Staging is judged |
| Delaying a source, or disabling its sender, that one may only watch | It needs every destination |
| Relabelling a third party's receiver to fit a pattern | A limited user cannot register |
| A cue that fires after a revocation or expiry | The leader cancels it, and each new leader looks again |
| Revoking a panel would leave its address unlisted, and so unlimited | Its record stays |
| Restoring an old backup | The later record of each name holds |
| Renewing a token and forgetting the patterns | What is left out stays |
| A stolen node enrols its thief over its control connection | Only a replica may pass on an admin's request |

A shared token that claims a user's name is recorded as unproven, and not refused. The command line sends `$USER`, so a refusal would lock an administrator out of `admin.token` the moment that they enrolled themselves.

## A refusal's id

A refused take used up its id, so a freelancer could spoil another's take by sending it first. Dropping the record would hide the attempt. Letting a second sender replace it would give one id two outcomes in the log.
So the first replica puts the refusal on record under an id made from the sender's name and the request. A look-up of the id that was sent finds nothing, which is true.

## A revocation that the log loses

A forced recovery merges the lists that the nodes hold. That misses the nodes which are heard only afterwards, and the new epoch's list would then overwrite theirs.
So a process that is given an older record than it had, with a token that it knew to be ended, keeps that user revoked and says so in its reports. The leader then revokes again. A venue's word is taken for neither.

## What is left

Processes keep the list only in memory, so a revocation is still lost if every one that knew of it has restarted. A refused undo, or a take or lock that only the leader knows to refuse, still uses up its id.
A process with the plant's certificate can still send a take with no caller, and so with no limits.
