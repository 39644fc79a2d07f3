# A revoked publisher's cancellation never had an outcome

**Found by** an independent, model-run test of the clients.

**Symptom.** Each cancellation said that a server may still apply the write, although the changed registration proves that none can.

**Cause.** A cancellation only tried to write a replacement, which was unauthorized. Only pending writes had their registration checked.

**Fix.** The read that ends a cancellation reads the registration first, in both SDKs.

**Cost.** One more read for each cancellation in TypeScript.

**Tests.** `TestRevokedPublisherCancelsItsWrite` and `outbox-model.test.ts`.
