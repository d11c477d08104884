# A false flag lost to the file, and a joined sheet aired in part

Found by a model that tested the fixes of the command line and had written none of them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `--override=false` passed a lock if the JSON file said true. | A false flag was dropped. | The three flags that a file can hold are true, false or not given. | `tests/app/cli/as_typed.py` |
| Of two joined sheets with unlike columns, only the second aired. | Routes above the header were sought only in that header's columns. | A row with a destination and a source in any columns is a route. | `Sheet.RefusesARouteAboveTheHeader` |
