# A filter outlived its site

Found by a model that tested the console in a browser and had written none of the code.

**How it showed.** After `apply` renamed the site, the box read "All sites" and the list "No destination matches".

**Cause.** The filter kept a name that the box no longer offered.

**Fix.** The filter ends with its site.

**Tests.** `console.ChangedPlant`.
