# Limits that locked others out

**Problem.** Each limit of the web server refused the newcomer. So 520 idle connections shut out every other program on their address,
an operator's included, and a viewer could hold all 1,024 NMOS subscriptions for good, since a persistent one never expires and a
viewer may not delete. The 128 sockets and the 128 event streams were of the same kind.

| Option, none built but the last | Outcome |
|---|---|
| a shorter idle time | A client that connects again defeats it, and an operator then pays for a new handshake on each take. |
| a quota for each address | One controller cannot use an empty replica, and enough addresses still fill it. It does nothing for two programs on one address. |
| at the limit, displace | Chosen. Nothing changes below a limit. |

A connection can be displaced until its whole request has come, which covers slow headers and slow bodies as well as silence. Leaving
the list and being displaced take one lock, so a request is either handled or never looked at. With 520 idle connections open,
`fabric status` printed nothing on 8404864, and now answers.

Subscriptions and streams go from the address that has the most. It must have two more than the newcomer, or two clients would take one
place from each other for ever. Viewers count apart, since their token is the one that is handed out widely.

**Left.** Without credentials, two programs on one address cannot be told apart, so one can still use up the other's subscriptions.

## Control characters

Names were checked for bytes under 0x20, and U+009B is two bytes above that. Refusing more at the door would not have been enough: stored
plants must still open, and devices choose their own labels. So text is cleaned where it is printed, by code point, in tables, messages and
logs. JSON escapes the same characters and keeps its value. A sheet is cleaned only for a terminal, so that an export still reads back.
