# A refused `up`, or a stray node, deleted the rings of nodes that were playing

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** The plant ran as single processes, and `fabric up` on its folder exited with 1. No new reader could then open an output. A second node of
the same name, on a draft with other ports, replaced the live node's ring and its `restart` socket.

**Cause.** Only ports kept a second start out, and `up` tidied the folder before it tried them.

**Fix.** Each process locks its name in `DIR/running.lock` before it touches anything. A second of that name is refused unless it takes over, and `up`
is refused while any runs.

**Test.** `Commands.test_a_second_start_on_a_folder_leaves_the_first_its_rings` in `tests/app/launch/several_hosts.py`.
