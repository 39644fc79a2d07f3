# A client accepted a key whose revocation it had read

**Found by** an independent, model-run test of the audit's guards.

**Symptom.** A client under `background` read a confirmed tombstone. The provider extended its view by a tick with the earlier state root, and the next read returned the revoked value, unconfirmed and without an error.

**Cause.** Verification showed only that the log extends the client's views. Nothing compared a key's version with one that the client had seen.

**Fix.** Both SDKs store the version and a digest of the latest record of each key that a read or write has shown. A read is rejected if it has an earlier version, or another write at that version.
It is compared with what was known when it started, so concurrent reads may arrive in any order. A successor log starts without records, because it may lack unsaved writes.

**Cost.** Memory and storage for up to 65,536 keys in Go, which then evicts the older half, and about 16,000 in TypeScript. Beyond that, only the default policy `require` excludes a rollback.
In TypeScript, a write or a read of a new version takes one more transaction, and a large read up to 16.

**Tests.** `TestSeenRevocationIsNeverRolledBack`, `TestConcurrentReadMayHaveAnEarlierVersion`, `TestSeenVersionsAreBoundedAndKeepTheLatest`, and "a read of an earlier version than the store has seen is rejected" in TypeScript.
