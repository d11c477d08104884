# A bulk with two times split a destination

Found by a model that tested NMOS and had written none of it.

**How it showed.** The registry refused one level of a destination. Another level, asked for at another time in the same bulk, was switched.

**Cause.** Each time is a salvo of its own, and the node kept a destination whole only against its own refusals.

**Fix.** Every salvo of such a bulk is tried as a dry run before any is stored.
That missed salvos which fit a link alone but not together, so they are then tried as one, at the last of their times.

**Cost.** Two more trips to the leader, for such bulks alone. They are still two salvos, so a lock or a loss that comes between them can stop one, as it can between their cuts.

**Tests.** `nmos_node.ActiveSender` and `NarrowLink`.

**The fix caused a bug.** The joint trial named a frame, so it could not wait for a resting spare, and a valid bulk got 500. That trial now leaves spares to the separate ones. Test: `nmos_node.IdleSpareInABulk`.
