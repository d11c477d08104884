# A repeated JSON key dropped a route

Found by a model that tried faults reported of other products.

**How it showed.** An all-or-nothing salvo that lacked one `}, {` cut without one route, whose sound went to the next destination.

**Cause.** Boost.JSON keeps the last of a repeated key. Likewise `null` counted as absent for every key of a salvo, so `"dry_run": null` cut, though `openapi.yaml` allows it only for `frame`.

**Fix.** `parse_json` refuses a repeated key, with its line and column, in every request and file. A device's IS-04 registration asks for nothing, so it is still read as before. `save` now says which keys of a file it does not keep.

**Cost.** One more pass over each request's text.

**Test.** `ReadSalvo.DropsNoPartOfARequest`.
