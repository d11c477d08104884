# RQL that a browser had encoded got 400

Found by a model that tested the clients and connectors and had written none of them.

**How it showed.** It was a lead from reading the code: `encodeURIComponent` keeps brackets and encodes commas, as in `eq(label%2Ca)`.

**Cause.** A bare bracket was taken to mean that the value was not encoded as a whole.

**Fix.** That takes a bare comma too, which every valid query has.

**Test.** `Rql.IsReadHoweverMuchOfItIsEncoded`.
