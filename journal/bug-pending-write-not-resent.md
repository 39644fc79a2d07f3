# TypeScript never sent a closed tab's or an aborted call's write

**Found by** an independent, model-run test of the TypeScript SDK.

**Symptom.** The write stayed `pending` on a healthy cluster until the application made another call.

**Cause.** An idle client never read the outbox again, and an aborted call started the resending before its commit had ended.

**Fix.** Each client reads the outbox's revision every 5 s. An aborted call waits up to 2 s for its commit.

**Tests.** "an idle tab sends a closed tab's pending write", "a write whose call is aborted during its commit is sent".
