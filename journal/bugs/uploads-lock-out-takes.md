# Room for uploads went to those who needed none

Found by a model that tested the clients and had written none of them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Eight idle connections with no token kept out every body over 64 KiB. | Room was kept for the announced length before the token was read. | The head is screened first, and a large body needs an operator, an admin or a listed device. | `cli.Limits.Uploads` |
| Chunked takes of 71 bytes got 503 for their size. | Each was charged the largest body. | A chunked body is charged once it passes 64 KiB. | `Server.KeepsRoomForAChunkedBodyOnlyOnceItIsLarge` |
