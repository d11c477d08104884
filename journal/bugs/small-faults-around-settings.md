# Three small faults of the console and the settings API

Seen by a model that tested the clients and connectors and had written none of them.

| Fault | Fix | Test |
|---|---|---|
| `/sources/NAME/audio-delay` and `/inputs/NAME` matched only the exact case. | They use the plant's index of names. | `nmos_node.Streams` |
| The console listed a change of settings as "Take 0 destinations". | It says "Change a setting". | `console.Log` |
| A digit, a hyphen or Backspace ended [a word](console-words-confirm-dialogs.md), so a `u` after it opened Undo. | They go on with the word. | `console.Overrides` |
