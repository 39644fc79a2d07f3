# Announced trailers multiplied the memory of unread HTTP/2 responses

**Found by** a model-run measurement of what a caller can make a node hold with small responses that it does not read.

**Symptom.** A request could hold 270 KiB, which is 4.2 GiB at the default limit of 16,384 requests.

| Request with a window of 0 | Live heap and stack |
| --- | --- |
| A small response or a refusal | 12 to 23 KiB |
| A path of 7.5 KB | 26 KiB |
| 200 header fields | 33 KiB |
| One `Trailer` field with 2,100 names | 270 KiB |

**Cause.** Responses of up to 16 KiB are always sent, so only the number of requests bounds them. net/http turns the `Trailer` field into a map, which it keeps until the stream is closed.
By its source, a request beyond the limit also keeps that map and its body until the reset is written, which a caller delays by not reading its socket.

**Fix.** On the nodes and the gateway, each [128](bug-canceled-requests-hold-trailers.md) announced trailers count as another request, and such a request beyond the limit closes its connection. The body of a reset request is discarded.
The limit by count now implies one in bytes, which [limits.md](../docs/limits.md) states.

Counting each request against the limit of unsent responses was rejected: a refusal holds nearly as much as a small response, and 10,000 small requests would then exclude all large responses.
Closing the connection at any trailer would let one client of a proxy end the requests of the others.

**Cost.** None for the SDKs and browsers, which send no trailers.

**Tests.** `TestUnreadSmallResponsesStayUnderAMemoryCap` and `TestResetHTTP2RequestBuffersNoBody`.
