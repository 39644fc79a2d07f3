# A relayed call waited behind another client's held call

**Found by** [a model-run review of changed tests](checks-of-the-connection-fixes.md#a-relayed-call-waits-behind-an-unanswered-one). An attestation took 1 to 3 s and called an aggregator.

**Cause.** With the dial budget, only a late read or write opened a second HTTP connection.

**Fix.** In a `Network` that has had several clients, a relayed call opens one after 250 ms and a round trip, if it still waits behind a call on the only connection. A `Network` with one client does not, because in a stall every independent session would dial. TypeScript leaves its connections to `fetch` or HTTP/2.

**Test.** `TestRelayedCallPassesAnotherClientsHeldWrite`.
