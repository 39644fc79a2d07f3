# TypeScript's waitForWrite succeeded for an argument that is no status

**Found by** an independent, model-run test of the SDKs.

**Cause.** An undefined state counted as final.

**Fix.** The call fails with `invalid`.

**Test.** `call-outcomes.test.ts`.
