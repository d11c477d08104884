# Changing credentials on air

The authority's key was thrown away, so a new address meant new credentials and a restart for the whole plant. The certificate lasted ten years, which
some browsers refuse, and no token could be replaced without a restart.

| Question | Chosen | Why not the other |
|---|---|---|
| a new address | Keep the authority's key, and give the new host its own certificate. | Not checking addresses would spare control connections, but not browsers. The key is a new risk, so the authority is limited to `.local` names and addresses, and stays off the hosts. |
| revoking a certificate | Replace the authority, in three steps. | A revocation list would be honoured by the plant, and by no browser or script. |
| taking changes up | Look at the files' dates on use, once a second at most. | A signal or a request must reach every process, and can miss one. |
| a lapsed certificate | Control connections ignore dates. | With 396 days, a forgotten renewal would cut every node off at its next reconnection. |

The link key is still read once. Changing it on air needs two keys on every link for a while, and was not built.

## What they cost in 0.2.0

`bench/credentials.py plants/larkspur.toml` plays the reference plant with no takes, for 5 s each way, on an otherwise idle 32-core machine. These figures are of 0.2.0, which took [more memory](memory.md):

| | Cores | Of those, the replicas | Memory (PSS) |
|---|---|---|---|
| without credentials | 10.57 | 0.29 | 2,614 MiB |
| with | 10.60 | 0.34 | 2,715 MiB |

## What the cipher costs

Encrypting a link takes about 0.3 cycles a byte at each end on a Zen 5, or four times that without Intel's library, which is for x86-64.
