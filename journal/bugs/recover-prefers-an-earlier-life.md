# `recover` preferred a log from an earlier life of the plant

Read in the code by a model that tested the operator's tools, and shown by another in the simulator.

**How it showed.** With no quorum, a replica with a disk from a rehearsal had a later epoch than the survivor with the show's log. The survivor refused
to recover, and the command chose the other, with the rehearsal's locks and saved salvos.

**Cause.** Logs were ranked by epoch, term and length, which mean nothing between two lives.

**Fix.** A replica that hears only nodes of another lineage than its own ranks last.

**Test.** `registry.EarlierLife.ItsLogIsNeverTheFullerOne`.
