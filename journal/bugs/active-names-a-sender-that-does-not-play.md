# `/active` named a sender that the receiver did not play

Found by two models that tested NMOS and had written none of it.

| How it showed | Cause | Fix |
|---|---|---|
| A spare had had two senders on one port. A receiver that was taken back to it named the first. | An activation held if its addresses were the spare's. | It records its stream's tag, which counts the sender. |
| A disconnected receiver showed as enabled on a source that `apply` had removed. | No source and a removed source both gave no flow. | Only an activation that named no source holds for a disconnected level. |
| An HLG stream whose first leg had port 0 was passed on as BT.709. | The colour was read from the first section, used or not. | It is read from the first that is in use. |

**Tests.** `nmos_node.ActiveSender`.
