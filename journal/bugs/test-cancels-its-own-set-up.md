# A console test cancelled its own set-up

**Found by** CI, under the sanitizers, on a commit that had just passed the same check elsewhere.

**How it showed.** `console.Accounts` cancels a cue for two hours ahead, and demands that the as-run page shows nothing as `cancelled`. It showed nine such lines.

**Cause.** The test was wrong, and the page was right. The set-up that thirteen suites share sends three routes of three levels, and did not wait for them to cut.
The test then cancelled every waiting salvo, which sometimes included that one. Its frame passed a moment later, so its nine lines belonged on the page.

**Fix.** The set-up waits until its salvo is no longer waiting. No assertion changed.

**Runs.** Under the sanitizers the suite failed 5 of 24 runs before, and none of 20 after. Eight of the 24 ran side by side, and all of those passed: the race needs a quick, idle machine.

**What had been missed.** New tests had been tried under stalls and on few CPUs, on the guess that a slow machine is the hard case. And one whole run that passes says little about a test that fails one run in five.
