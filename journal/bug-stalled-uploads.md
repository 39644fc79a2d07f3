# Announced and stalled bodies excluded other requests

Found by an independent, model-run test of the network layer. After 17,000 HTTP/2 headers without bodies, a server refused every read for 20 s. Twelve streams that sent a byte every 5 s blocked all writes of 16 KiB or more, and were never closed.

## Cause

A request reserved 16 KiB before its first byte, and nothing could take a reservation back. A stream's timeout restarted with every byte.

## Fix

- Inside a frame, a stream needs the progress of an HTTP body: 16 KiB in 20 s.
- An anonymous body starts with 1 KiB.
- A request that does not fit evicts incomplete anonymous bodies: those of a connection that holds over twice its size, or that has moved under 16 KiB in 2 s.

The timeout alone would not do: at its minimum rate, twelve uploads of 16 MiB hold the budget for hours. The factor of two keeps slow uploads of similar size from evicting each other in turn.

The cost: on a port whose budget is full, a slow or large upload loses its connection and starts again. Uploads that keep up 8 KiB/s can still exclude requests of at least half their size until they end.

## Tests

`TestAnnouncedBodiesDoNotExcludeRequests`, `TestStalledUploadsDoNotExcludeRequests` and `TestStalledFrameClosesItsStream`.
