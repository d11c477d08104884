# A node that restarted went back for good on a take that it had cut

Found by a model that tested the core and had written none of the code.

**How it showed.** A take was locked just before its frame, and cut. The replicas' disks were slow, and its node restarted. It came back on the old
source and stayed there, while the history said `cut`.

**Cause.** A node that starts leaves out a closing take. The entry that settled it was already on its way, and a plain settlement is not pushed.

**Fix.** A replica remembers what a node said before it restarted, and tells it to start on a closing take that it had cut. If that replica had not
heard, the settlement is pushed, and the output is put right.

**What failed.** Letting a node start on every closing take passed 3,000 seeds, and brought back the older bug: a take for a dead node aired through a
lock.

**Tests.** `registry.Life.ButItDoesOnOneThatItHadCut*`.
