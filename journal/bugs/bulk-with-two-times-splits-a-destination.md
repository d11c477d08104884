# A bulk with two times splits a destination (open)

Found by a model that tested NMOS and had written none of it.

**How it shows.** The registry refuses one level of a destination. Another level, asked for at another time in the same bulk, is switched.

**Cause.** Each time is a salvo of its own, and the node keeps a destination whole only against its own refusals.

**Left to try.** Check every salvo of such a bulk by a dry run first.

**Test.** The known issue of `nmos_node.ActiveSender`.
