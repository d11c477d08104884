# Nested braces in a plant file were misread

Found by a model that tested the clients and had written none of the code.

**How it showed.** `{aux,wall{1,2}}` loaded as `aux}`, `wall{1}` and `2}`.

**Cause.** A group ended at the first closing brace.

**Fix.** They are refused, with the cause.

**Tests.** `cli.TrueAnswers.Scripted`.
