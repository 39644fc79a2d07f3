# Anonymous page requests through an edge starved the aggregators

Found by an independent, model-run test of the network layer. With a bucket that sent 8 KiB/s, 16 open requests for `/v1/entries` on an edge made an honest provider `unverified`.

## Cause

An edge forwarded every call under its own key, and a server put all registered keys into one class. Anonymous callers thus got the aggregators' 16 page slots, and their reserves of calls and bytes.

Two related mistakes were found by reading. An edge may open 288 HTTP connections to a server, more than count as registered for one key, so a stream that reconnected could become anonymous.
Reads of over 64 keys skipped the edge's shares, and the server exempted them too.

## Fix

- The edge's HTTP connections, which carry pages and large transfers, present no key.
- A server gives edges the anonymous page slots, which also covers an edge of an earlier release, and reserves apart from the aggregators'.
- Reads of over 64 keys wait for their share before the edge forwards them.

The cost: a large transfer through an edge has no reserve on a full server. A page still keeps its anonymous slot after its caller has left.

## Tests

`TestEdgeGetsNoPageSlotOfTheAggregators`, `TestEdgesCannotUseTheReserveOfOtherRegisteredNodes` and `TestReadOfManyKeysWaitsForItsShare`.
