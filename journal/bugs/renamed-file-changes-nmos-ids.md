# Renaming the plant file changed every NMOS id

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** The file had no `name`. After it was renamed and the plant restarted, controllers lost every sender and receiver.

**Cause.** Such a plant was named after its file at each start, and the ids come from the name.

**Fix.** The folder's `edition` keeps the name, which stands unless the file gives one, as it does in a change. A host that starts with another name
than a quorum confirms starts again with that one.

**Cost.** Another unnamed plant in the same folder gets the first one's name. Hosts with replicas could still [keep two names](nameless-plant-keeps-two-names.md).

**Test.** `Names` in `tests/app/launch/several_hosts.py`.

**What went wrong on the way.** A fixed default name would have changed the ids of every such plant once more.
