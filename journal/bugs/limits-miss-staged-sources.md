# Four gaps in users' limits and their record

Found on real processes by a model that had written none of the code. `cli.Users` tests each.

| How it showed | Cause | Fix |
|---|---|---|
| A user who could take only `cam1` and `cam2` staged `cam4` by IS-05, and the director's next activation aired it. | Staged values never reach the registry, and the node checked only the destination. | The node checks the source too. A cancel or a disconnect still needs no right to what another has staged. |
| A user who could take `spare2` was refused a stream from outside, for `spare1`. | The node chose a spare with no regard to who asked. | One that they may not take comes last. |
| A shared token with `From: ada at 10.1.0.9 (own token)` went on record in those words, with no `(unproven)`. It owned none of ada's locks. | Only a user's exact name counted as a claim. | So do those words. |
| A user is refused `--id kick-off`, and the director who then sends the same take gets that refusal. | Ids are the whole plant's, and a refusal is stored so that a resend has the same answer. | **Open.** To keep refusals apart by user would change what a look-up of an id means. |
