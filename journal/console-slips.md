# The console airs only what was chosen

## Problem

Tried as a hurried operator would use it, the console cut things that nobody had chosen. The eight faults found had three roots,
and looking for more of each kind found as many again.

## What the operator typed lived in the controls

At, Force and Override were React state of the take button. So they vanished whenever the button was drawn afresh (another view,
a new revision of the saved salvo), and survived when it was not (Clear). Both are backwards: losing the time turns Schedule into
a cut, and keeping Override breaks a lock. They are now a `Cue` in the model, with one rule each.

| | Ends when |
|---|---|
| At | a take uses it and leaves no route behind, or the operator erases it. Clear keeps it: an unwanted schedule can be cancelled, and an unwanted cut cannot |
| Force | the routes change |
| Override | the routes change, or the locks do |
| All or nothing, off | the preset is taken or emptied |

More of this kind: routes left by a partly rejected take lost their time; "Edit on the panel" lost it too; a change to the plant
reset the breakaway, so the next take switched the picture as well, and took the focus from a half-typed `+600`.

## A second press found something else there

Dropping the second click of a double-click (`event.detail`) is not enough. Two taps may each count as a first click, and a list
also moves when somebody else's salvo fires. Three ways were considered for Cancel:

| Way | Why not, or why |
|---|---|
| ask for confirmation | Cancel races a frame, and people learn to click through |
| freeze the list under the pointer | a touch screen has no pointer, and a parked mouse would hide new salvos |
| disable a button for 0.7 s after it moves | chosen: it covers every cause of a move, and costs at most 0.7 s |

For Fire, a pause after each firing was the first idea. But a second press at any later time is as bad: after Schedule it cuts
at once, and after a cut it records a salvo that changes nothing, which is then what Undo undoes. So a pick allows one firing, as a preset
does. The pick also names a revision, since Fire used to follow whatever someone else had just saved.
Keeping the pick across views, as the time is kept, made a new trap: a wrong view key and Ctrl+Enter fired a pick that was an hour old.
Only a pick with a time is kept.

More of this kind: a clicked Fire kept the focus, so Space fired again; a held Enter confirmed Undo's dialog; Enter pressed twice
in the destination search preset the first source in the list.

## A cancel had one chance, and a withdrawal no voice

A take goes from replica to replica, waiting 1.5 s for each. That is too slow for a cancel, which is harmless twice, so the
next replica is asked 200 ms later without giving up on the first. The list of scheduled takes also emptied whenever the feed
was lost, which is when an operator most wants Cancel; it now counts down from the last known time.

The page watches its operator's scheduled salvos, and reads the record of any that loses a route. Messages about these stay until
they are dismissed, since the 8 s of an ordinary notice pass while the operator watches the programme.

## Guests

An operator with no name was known by address, so two behind one proxy shared an Undo. A guest name for each browser would
keep locks across a closed tab, but two windows on one desk would still share. It is for each tab: Override can mend the first, and nothing mends a wrong Undo.

## Timecode above 60 frames a second

The packet has one flag for the place in a group of frames, and a group at 100 a second has four. Spare bits could carry the
rest, but other tools decode the test signal, and the judge compares every bit. The page takes the place from the output's frame
number instead. That is exact for the plant's own sources; a foreign timecode whose groups start elsewhere can be up to a group out.

## Presses that come late, and takes with no answer

- A take's five seconds began in its handler, so a click that waited 20 s for a stopped page aired 20 s late. They now begin at the event's own time. An event is also dropped if the cover fell at any time
  before it was handled, which is a shorter rule than the one it replaced.
- A take that was `unknown` stayed in the preset, and aired again with the next. Removing it at once would have made the operator set up a retry by hand. Letting Take work meanwhile left a window just as
  the quorum returns. So Take waits while the page asks: both need a quorum, so that costs one look-up.
- The settled answer first said "It did happen", even of a take that was still waiting or had been cancelled, and a lock's dropped the salvos that it had stopped. It now says "accepted", with the routes' reasons.
- `not_found` is believed only 1.2 s after the deadline, since the page's idea of plant time can be ahead by as long as an answer takes.

## Numbers in a search

Matching whole numbers was not enough where a name has two. A model that tested it typed `venue 2 cam 1` and got `venue1-cam02`, which has both numbers and is listed first.
Matching them in order would fail `cam 1 venue 2`, so each goes with the word before it. `cam1` also gave `cam10`, since it did not find `cam01` at all. A search now looks in the name without its leading zeros too.
