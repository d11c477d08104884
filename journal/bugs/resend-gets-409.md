# The same request, sent again, got 409

Found by two models that tested the log and the clients, and had written none of the code.

**How it showed.** A salvo that had cut got "the id was already used" once the plant had gained a name that it used. So did a lock with its keys in
another order. One id with two different unknown sources was taken for a resend.

**Cause.** A salvo was digested by what its names meant, and other requests by their JSON as it came.

**Fix.** Every request is digested by its words, with keys in order and defaults left out. A resend also matches the digest that 0.5.0 would have
stored for it, so ids outlast the upgrade. Those older records keep their old faults. A resend must now spell its routes as before: `source` and
the same levels one by one are different contents.

**What a second model found.** It tested that fix, and had written none of it. A save that stated its default got 409, and one whose destination had
since been removed got 400, because its names were read before its id. A save, drain or undrain with an unknown name now looks its id up first.

An empty `description` and an empty list in `override` also got 409, and now count as defaults.

**Tests.** `editions.Lagging.AResend*` and `editions.Lagging.AnotherUnknownSourceIsAnotherSalvo`.
