# A level button dropped a route's picture

Found on real processes by a model that tested the clients and connectors, and had written none of them.

**How it showed.** Video was off for another destination's sake. Switching Data off and on then took the picture out of the selected route.

**Cause.** Each press copied all the levels that were off to the selected routes.

**Fix.** A press changes only its own levels.

**Test.** `test_a_level_button_leaves_the_other_levels_of_a_route_alone`, in a browser.
