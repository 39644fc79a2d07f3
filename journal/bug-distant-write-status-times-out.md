# A distant client never got the status of a replaced write

**Found by** a review of fixed timeouts, and reproduced against the client's mock cluster.

**Symptom.** With a round trip of 1.3 s, the Go SDK's `GetWriteStatus` failed for a version that was no longer current, whatever the caller's deadline.

**Cause.** The search for the entry makes two requests in a row, perhaps after a handshake, and had a fixed timeout of 2.5 s. The TypeScript SDK has no such timeout.

**Fix.** The timeout grows by three round trips, up to half of the caller's remaining time.

**Cost.** If one node is silent and the others lack the entry, the answer takes that much longer.

**Tests.** `TestStatusOfAReplacedWriteAllowsForTheRoundTrip`.
