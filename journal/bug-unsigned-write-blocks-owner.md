# A publisher's pending write blocked the owner's deletion

**Found by** an independent, model-run test of the clients.

**Symptom.** The owner and a publisher shared a state directory. After a timed-out put and a key rotation, the owner's deletion of that key timed out in every run.

**Cause.** Only the publisher's key could sign the put for the successor, and the deletion waited behind it.

**Fix.** A write that lacks a valid signature is `failed` once an unconditional write of the running client's other key follows it. Signing it with the owner's key would publish a value that the owner never chose.

**Cost.** The earlier write is skipped, and reported so, instead of being overwritten.

**Tests.** `TestUnsignedWriteBlocksNoOtherSigner` and `outbox-model.test.ts`.
