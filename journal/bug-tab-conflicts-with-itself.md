# A sole writer's deletion failed against its own earlier write

**Found by** an independent, model-run test of the TypeScript SDK.

**Symptom.** A deletion was stored with a version that a resend or another tab had already used, and ended `failed`.

**Cause.** Only a successful call updated the version cache, and a lost version always meant a failure.

**Fix.** The version also comes from reads and from every receipt in the store. A write that loses to an earlier one of the same store moves up.

**Tests.** "a deletion does not conflict with another tab's earlier put", and `outbox-model.test.ts`.
