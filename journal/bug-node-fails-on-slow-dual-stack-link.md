# Node.js reads fail on a slow link with unusable IPv6

**Found by** an independent, model-run test of the network.

**Symptom.** With A and AAAA records, no IPv6, and a TCP handshake of over 250 ms, every read failed.

**Cause.** Node.js does not race addresses. It closes an attempt after 250 ms and tries the next one, and only the last may take longer. That was the unusable one.

**Fix.** `node-tcp.ts` starts the next address after 250 ms or a failure, and keeps the earlier attempts. Raising `autoSelectFamilyAttemptTimeout` would have been one line, but would delay every connection behind an address that drops packets. Plaintext devnets and the connection to a proxy still use Node.js's rule.

**Cost.** None for a name whose first address answers.

**Test.** `node-tcp.test.ts`.
