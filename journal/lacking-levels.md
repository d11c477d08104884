# A level that the source lacks

A take of a whole source used to disconnect each level that the source lacked, so that nothing of the old source played beside the new. A model that ran
a show with the manual cut to a camera with no microphone, and lost the programme's sound, with no warning and a green status.

| Option | Against |
|---|---|
| Warn, as for a lost picture | The sound has gone by the time that anyone reads the reply. |
| A setting for each destination | The default would still be wrong for someone. |
| **Leave the level, and clear it only for `null`** | It changes what some requests do. |

Requests are written afresh, but stored routes are not. Backups and `save --current` wrote a route as its source alone wherever that meant the same, so
the new rule would have left sound playing that they were meant to remove. A backup's routes therefore still state whole destinations, and `--current`
writes its `null`s out.

Old saved salvos could have been rewritten as the log is converted, but names are matched loosely, and only the API knows how. Old backups would have
needed the same again. So each salvo that is saved now is marked `keeps_levels`, and any other has its `null`s added as it is read. They show in its sheet,
where an operator can take them out.
