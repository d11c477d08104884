# A change of leader reordered one user's requests

Found by a model that checked a record of clients' requests, and had written none of the code.

**How it showed.** A salvo of 40 routes and then a take went to one follower as the leader was lost. The output ended on the salvo's source. An undo in the take's place undid an older salvo.

**Cause.** A leader that cannot plan yet sets requests aside, 64 routes in a turn. It put them back at the end of its queue, behind those that it had not come to.

**Fix.** They go back at the front.

**Test.** `registry.BurstAtAFailover.KeepsItsOrder`.
