# Drawn plants with unstated links could not play their own routes

Found by a model that put breakaways back on such plants. CI drew only seeds below 10,000, which have no such links.

**How it showed.** Of seeds 10,000 to 10,030, six lost 7 to 28% of their frames with no fault. `why` rightly said that the link offsets were too short.

**Cause.** In the lab, and not in the product. A node's outputs were given a lean only if it had destinations, and link offsets are drawn before there are any.

**Fix.** In a plant with no destinations yet, every node's outputs lean.

**Tests.** `drills.drawn-10000` and `drawn-10030`.
