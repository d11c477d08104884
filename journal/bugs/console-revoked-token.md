# A revoked token was shown as "No replica answers"

Found by a model that tested the console in a browser and had written none of the code.

**How it showed.** A refused take "may or may not happen".

**Cause.** The page dropped the 401, and could not read other replicas' for want of a CORS header.

**Fix.** Any page may read a 401 or 403. The console asks for the token again, and keeps the preset.

**Tests.** `console.Revoked`.
