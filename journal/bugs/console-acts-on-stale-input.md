# The console acted on input that had gone stale

Found in a real browser, by a model that tested the clients and had written none of them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A click on Panel and Ctrl+Enter, in a stall of 0.2 s, fired a saved salvo that was only looked at. | `hashchange` is queued behind waiting keys. | The view is brought up to date before each key or press. | `console.HeldUp` |
| A Fire that had no answer was sent again after the operator's later take had cut, and overturned it. | Each cue had its own guard. | A page delivers its changes one after another. | `console.LateSaved` |
| A time that was typed in a stall was dropped, and the next Ctrl+Enter cut at once. A dropped click aired the earlier pick. | The guard lapsed 2 s after the dropped key, while the page was still covered. Clicks did not set it. | Any dropped input sets it, and only Escape or a click ends it. | `console.HeldUp` |
| Down and Enter in a stall of 0.4 s left the earlier pick, which then aired. | The list learnt of its own scrolling by a later event, so the cursor seemed out of sight. | It notes that at once. | `console.Searching` |
| A late Undo dialog took a click that was meant for a source. | Only later keys kept it from opening. | Later clicks do too. | `console.LateUndo` |

**Cost.** A press waits for the answer to the one before, for at most that one's 5 s.

**Taken back.** A level that is off while a second source is picked keeps the first source, and the tester was surprised when it returned.
Dropping it lost the pictures of a saved salvo whose sound was edited, so the manual now says what happens.

A route that is picked before a late answer keeps the time and options that are in sight, and the tester expected the answer to reset them. We made it so.
The next tester then saw the button change from Schedule to Take under the operator's hand, and the route air at once. That is worse, so it was undone.
