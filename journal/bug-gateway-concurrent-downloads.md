# The gateway fetched a new value once for each request

Found by an independent, model-run test of the network layer. Of 200 concurrent requests for a new 16 MiB value, 142 to 166 got 503, and reads of other keys took up to 10 s.

## Cause

All 128 running reads asked for the whole value, and repeated that request after each 429 although the value was cached by then. They held every read slot.

## Fix

One read of a key runs at a time. Requests that arrive meanwhile hold no read slot and share the next read, which names the cached version. They cannot share the running one: it may precede a revocation that their clients know of.
Values of up to 64 KiB also got a reserve, because slow downloads of 1 GiB of large ones excluded them.

At first the waiting requests failed with a running read that timed out. An independent, model-run test of the fix paused the servers for 11 s, and a request that arrived after 9 s got 503 a second later.
The next read now runs, and each of them waits for it until its own timeout.

The cost: a request for a busy key takes up to two reads. Concurrent requests for one key are one operation of the attestation.
Many distinct large values still compete with small ones for the 128 read slots, since a record does not state its value's size.

## Tests

`TestConcurrentRequestsShareOneTransferAndDelayNoOtherKey`, `TestRequestNeverSharesAnEarlierRead`, `TestQueuedRequestHasItsOwnTimeout` and `TestLargeDownloadsLeaveRoomForSmallValues`.
