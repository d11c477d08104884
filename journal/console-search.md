# What Enter means in a search

**Problem.** In two releases running, a few typed words and Enter aired the wrong camera. In 0.8.0, `room2 2` picked `room2-mon01`, since one number in the name
satisfied both that were typed. Each earlier fix had added a likeness to a list, and the list always ended in "the first that was found".

**The check came first.** `console/tests/search.test.js` draws 150 plants whose names stand for known numbers, with gaps, padding and different joints. It shortens
a name as a person might, sometimes one that the plant lacks, and knows from the numbers alone which names fit.

| Rule | Of 1,800 queries: picked a name that does not fit | Guessed among several that fit | Picked nothing, though just one fits |
|---|---|---|---|
| 0.8.0's list of likenesses | 501 | 431 | 0 |
| **Each typed word and number takes one of the name's to itself, and only a clear winner is picked** | 0 | 0 | 0 |

Just one name fits 975 of them. The queries are a model's idea of what people type.

Another likeness for repeated numbers was not built. It would have left the guesses, and a guess is what airs the wrong camera.
The price of the new rule is that `cam` and Enter no longer picks the first camera. It says so, and empties the selection, because the next source would otherwise go to the last take's destinations.

**Blocks.** `mon05` must find `mon0005` for Enter, and mean `mon0500` to `mon0599` for Shift+Enter. Showing only the block would have had Enter pick what is out of sight.
So the list shows both, and Shift+Enter takes those that are spelt as typed, if there are any. Of those, several words keep the ones that Enter could mean, since `room 2` had selected `room1-mon2`.

**Letters.** The drawn plants count only by numbers, so they missed that `studio a cam 2` picked `studio-b-cam2`, by the a of "cam". A lone letter now fits only a lone letter.
Barring it from just the middle of a word would have left `studio c 2`. The price is that `c 2` no longer picks `cam2`.

**Saved edits.** A level that is off is hidden from a route, which is right for a take, and dropped the saved picture from a save. Showing the saved levels in the preset
would have had a take cut the picture while Video was off. So only the save fills them in.
