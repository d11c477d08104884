# A proxy's own 503 gave "nothing changed" for a take that cut

Found by a model that tested the clients and had written none of the code.

**How it showed.** A proxy passed the take on, lost the reply and said 503. The command exited with 6. A 201 that was cut short gave 1.

**Cause.** Any 503 was taken for a replica's refusal.

**Fix.** The plant's own errors carry the header `Fabric-Error`. Any other 503, 429 or 408, and a broken answer, is `unknown`.

**Tests.** `cli.TrueAnswers.Scripted`, and `cli.Failover.CallsAnAnswerThatIsCutShortUnknown`.
