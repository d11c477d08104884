# Choosing among equal paths

**Problem.** Routers choose a flow's next hop on their own, and the registry must predict every choice to count
capacity. Larkspur has three equal paths in each plane. Three things were wanted of the choice: an even spread, one tree a
flow (a flow should leave its venue once, not once a room), and planes that stay apart where links belong to both.

**Options.** These were compared by reasoning, and only the last was built.

| Rule | Trouble |
|---|---|
| `hash(flow) % candidates` | Depends on the order of each router's ports, so two rooms may pick different cores. Losing one of three links moves two thirds of the flows |
| the same, with blue taking the next candidate | Keeps planes apart at one router, but not at the next layer, where red and blue are at different routers |
| disjoint pairs (Suurballe) | Best protection, but a pair for each receiver is not a tree, so hop-by-hop joins cannot follow it |
| rendezvous: rank neighbours by `hash(flow, neighbour)`; red takes the first, blue the last | Cannot choose a longer path to get apart |

**Chosen: rendezvous.** A flow ranks a neighbour the same wherever it is asked, which gives all three properties. In the
tests each Larkspur core carries 2,400 ± 120 of 7,200 flows, and the planes of 400 flows share no router in a layered
plant whose links belong to both. A lost link moves only the flows on it, which admission relies on. `fabric check`
reports what the planes still share.

**`via`.** Heading for the `via` router and then for the source can meet the same router twice, and a router has only one
upstream for a flow. So the stretch from `via` to the source is fixed first, and everything else reaches `via` without
touching that stretch, or gives up on it. A test with 2,000 random sets of failed links finds no loop and no missed path.
