# An open console cannot ask an added replica (open)

The finder is not on record. A model that was fixing the clients showed it in Chromium.

**How it shows.** A replica is added while a console is open. The page lists it, but the browser refuses every request to it. Once its first replicas have gone, the page has none.

**Cause.** The page's content security policy names the replicas that there were when it was loaded, and a page cannot widen its policy.

**Rejected.** A policy that allows any host would let injected code send the token anywhere. A page that reloads itself would lose the preset and ignore keys, at a moment that its operator did not choose.

**Left to try.** Reload once the desk is idle, and carry its state over. No fix was tried.

**Test.** `console.AddedReplica` is expected to fail.
