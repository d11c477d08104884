# The web server under a crowd

**Problem.** On several machines, one client opened hundreds of TLS connections at once and takes reached the replica up to 3 s late.
Handshakes ran on the one thread that reads takes. `bench/busy_web.py` shows it with 400 handshakes under way (the first row on a busy machine):

| Median reply to a take, ms | Open connection | New connection |
|---|---|---|
| handshakes on the web thread | 23 | 895 |
| on two threads of their own, addresses in turn | 3.4 | 12.5 |

More web threads would have needed locks in a node's NMOS, and a newcomer would still wait behind the crowd. Session resumption does
nothing for a first connection. Only the handshake's steps move, by binding an executor to it; the socket stays where it was.

## Limits for each address

The limit of 512 connections was for all clients together, so one client, or 300 ordinary NMOS devices, could lock an operator out. And 512
slow clients could each hold a body of 4 MiB or a reply of 10. Closing the longest idle connection was considered, but it can race with a take and
leave its outcome unknown. Quotas for each address refuse only the one who hoards.

## Devices without TLS

Any plant beyond loopback has credentials, and so had TLS on every port. Equipment that cannot send a token can seldom be given a private
authority either. A second port would have changed every plant's layout, so the server peeks at the first byte, from listed addresses only.

## What Beast's rules turned up

| Rule | Fault |
|---|---|
| A field of 64 KiB throws | A query of 16,300 bytes, repeated four times in `Link`, ended the replica. |
| The parser limits headers and bodies, but not a chunk's header or a trailer | The read buffer could grow for 10 s. |
| A trailer's fields join the message's | They were taken for headers. |
| A client reads again after a 1xx | It was taken for the answer. |
| TLS ends with `async_shutdown`, and a client names its host | Neither was done. |
| A transfer coding other than chunked gives a request no body | Its body was read as the next request. |
