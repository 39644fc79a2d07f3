# Unread tiles held memory beyond the byte limit

**Found by** a rerun of the reproduction of [uncounted memory](bug-uncounted-memory.md) after its fix.

**Symptom.** 1,000 HTTP/2 connections with a window of 0, each with 100 requests for a tile, grew a server by about 2.3 GiB. The limit of unsent responses is 320 MiB.

**Cause.** Only a tile's body counted. Its request also held a goroutine and a copy buffer of 32 KiB, and each refused request stayed until its error text was read. Only the limit of 16,384 requests bounded those.

**Fix.** Such a response counts its buffer's capacity plus 32 KiB. Its refusal has no body, so it needs no window and ends at once. No HTTP/2 response of a node uses a copy buffer.
The same load now grows the server's resident memory by about 1.25 GiB, and by 650 MiB if the client reads every tile. Both include the connections and the collector's headroom, which equals the live heap. Other small HTTP/2 responses are [bounded by the number of requests](bug-announced-trailers.md).

**Cost.** A 429 for a `GET` over HTTP/2 has no text. While the limit is reached, a connection with an unsent `GET` response is refused small responses too.

**Tests.** `TestUnreadMountedResponsesStayUnderAMemoryCap` caps the live heap and stacks at 48 MiB, for a limit of 16 MiB and 6,000 requests. They were 75 to 170 MiB, depending on the tile's size, and are 12 to 18 MiB.
`RLIMIT_DATA` cannot be the cap, because a server maps its whole record cache at the start.
