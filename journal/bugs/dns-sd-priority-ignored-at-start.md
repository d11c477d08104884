# A node that started ignored the priority of registries in DNS-SD

Found by a model that tested the clients and had written none of them.

**How it showed.** With a production and a development registry both advertised, every node took the one that resolved first, and kept it.

**Cause.** The browser reported after each answer, and the node chose from the first list, which had one entry.

**Fix.** The first answer after none waits 1.5 s for the others. Later changes are reported at once.

**Cost.** A node that depends on DNS-SD registers 1.5 s later. A registry that takes longer than that to answer is still passed over.

**Test.** `test_a_node_that_starts_takes_the_best_registry_whichever_answers_first` in `tests/web/nmos_node/discovery.py`.
