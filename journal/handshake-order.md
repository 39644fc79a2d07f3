# The order of TLS handshakes, and eviction from a full port

## Problem

A node served each address's newest handshake first, refused one after 1 s, and closed what had spent 1 s in a long accept queue. That keeps the goodput of handshakes in a flood, but a refusal tells a client nothing, so it dials again or elsewhere.
When every session needs one new connection at once, each made 16 dials in 15 s, and the aggregators completed 63,000 of 2.5 million.

## Options

| Option | Result |
| --- | --- |
| Newest first, 1 s (before) | A victim's dial is a lottery ticket among the repeats of all others |
| Stop accepting, so that the kernel drops SYNs | Tried before: refusals fell to 30 a second, and convictions were no faster. It also keeps out registered nodes, and lets one address fill the queue |
| Oldest first, 8 s | Chosen. The first dials of all sessions precede their second ones, which they close once the first is served, and a closed connection gets no key exchange |
| Newest first with 8 s, in the model of `withholding_model_test.go` | The slowest report after 20 s of withholding takes 8.2 s, against 3.0 s |
| No ML-KEM towards auditors | It would save about a quarter of a key exchange. Not built: reports name the keys that a client reads |

The earlier journal rejected arrival order because "every client then waits for the whole timeout". That is true of a lasting flood, and is the price: a connection then waits up to 8 s instead of getting a third of a chance in 1 s. Addresses still take turns, and registered nodes go first.
The expiry in the accept queue is deleted. After a pause of 4 s it closed 4,096 dials whose clients were still waiting, and its gain had never been shown.

The default of `max_connections` rose from 16,384 to 65,536, because four aggregators could not hold 108,000 sessions.

## Wrong guesses

The machines of the full-size runs allow 20,000 descriptors for a process, so their ports are full 1.5 s into a withholding whatever the default is. That showed two faults of the eviction, one after the other.

1. **The order alone made it worse:** 4.0 million dials and 39,000 handshakes. A full port evicted its least recently active connection, and that is the head of the queue. Completed handshakes fell from 10,444 a second to 33, at 72% CPU in TLS. A queued handshake now ranks as idle for 1 s, and as more recent the longer it has waited, so the port evicts idle connections, then the queue's tail.
2. **Marking a connection active at its key exchange was not enough.** On a saturated machine the client's Finished took over 1 s, and the connection was evicted before it: clients finished 100,000 key exchanges in 7 s, and the members 6,000. It now counts as active for 5 s, or until its first call.

Tests: `TestBurstOfEverySessionGetsNoRefusal`, `TestFullPortKeepsTheHandshakesThatItWillServeNext`, `TestKeyExchangeOutranksALaterAnsweredCall`.
