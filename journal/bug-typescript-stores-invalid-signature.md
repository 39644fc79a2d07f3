# One invalid signature blocks a key in TypeScript

**Found by** an independent, model-run test of the clients.

**Symptom.** A custom signer returned one invalid signature. The write stayed pending, and no later put of the key applied. An exception of the signer reached the caller without a code.

**Cause.** The SDK stored whatever the signer returned. The Go SDK verifies it.

**Fix.** It verifies each signature, and reports any failure of the signer as `unavailable` with a `cause`. A write without a signature is not stored, so that error is definite.

**Cost.** One verification for each signature. The response's check of the same signature then finds it in the cache.

**Test.** "a failing signer fails its put with a code, and blocks no later one" in `call-outcomes.test.ts`.
