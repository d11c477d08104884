# Sending an `--in` take again said "rejected", and it cut

Found by a model that tested the clients and had written none of the code.

**How it showed.** The second run with the same `--id` exited with 4.

**Cause.** Each run named another frame, so the contents differed.

**Fix.** On that refusal the command looks the salvo up, and sends it again with the frame on record. The registry still compares the rest.

**Tests.** `cli.TrueAnswers.OnAPlant`.
