# Old entries replay in a frozen copy

**The problem.** A log must replay to what it always did, so each fix to the state machine kept the old behaviour behind `rules > N`. By 0.6.0 there were 32 such tests
in seven files, for five behaviours, four of them from one day. The redesigns of locks, spares and recovery each delete flags and entries that those branches read, so
none could start. The number was also never checked: a replica applied an entry with newer rules by its own, and so could differ from the others unseen.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Keep the branches | Both old and new lock logic stay live, for good | No. It is the problem |
| Demand a clean stop, and migrate only the snapshot | Almost no code | No. A killed replica has entries after its snapshot, and they may have been acknowledged |
| Replay the whole log as the folder is opened, and write one new snapshot | A frozen copy, and no trace in the replica | No. The tail of a log may be uncommitted, and differs between replicas. Only a quorum can say which entries count |
| Replay in a frozen copy as Raft commits, and convert at the first new entry | A frozen copy of about 4,500 lines, and 250 of glue | **Chosen** |
| Rewrite the old rules more briefly | Perhaps 1,500 lines | No. It would have to be exact, and only the original is known to be |

The copy was made by a script, which changed the namespace and dropped what replaying does not use. It has its own copy of the stored messages, so the live ones may lose fields.

## How it joins the live code

- Snapshots stay in the old format until a new entry has applied. A snapshot of the converted state could otherwise be followed by an old entry, with nothing to apply it to.
- Converting costs as much as a snapshot, so it is done once for a run of old entries: when they stop coming, when the replica begins to serve or lead, or before a new entry.
- The NMOS ledger shares the log, and read the live state after each entry. Converting for each of its entries would have made a start quadratic. It needs only one salvo's record, so it is now given that.
- A forced recovery folds in entries that are not known to be committed. Straight after an upgrade those are old, so it uses the same class.
- One number now names both layout and rules. 0.6.0 refuses format 3, where it would have misread rules 5.

## The protocol

Each control message and hello states `kProtocol`. A check on our side alone would not have been enough, since 0.6.0 checks nothing and would still have taken our log messages. So the plant's
digests also moved to other field numbers. 0.6.0 then finds none, and takes us for another plant.

## A wrong guess

We expected the state's tests to pass unchanged once the branches had gone. One did not: its entries named no rules, so for four revisions it had been testing rules 0.
