# A salvo that cut was said to have no routes

Found by a model that tested the console in a browser and had written none of the code.

**How it showed.** With no replica answering, Salvos said "No route is on record".

**Cause.** That list did not tell no answer from an empty one, as the others do.

**Fix.** It says that the registry has not confirmed the list.

**Tests.** `console.Accounts`.
