# A write that a migration lost could undo the successor's state

**Found by** an independent, model-run test of the data tools.

**Symptom.** Versions 2 and 3 of a key were lost with the provider. After a saved deletion took version 2 on the successor, anyone could submit version 3.

**Cause.** A write's signature named only the directory.

**Fix.** A successor's descriptor has a write nonce, from the ledger ID and the generation. Each write carries and signs it, and an entry with another one convicts. A record verifies with its own nonce, so stored records and proofs are unchanged. The ledger ID also separates two clusters with one name and owner once either has migrated.

An outbox signs its lost write again with the same version and operation ID, so it applies at most once. That alone would let an honest outbox undo the deletion. A write therefore also has the generation for which it was first signed, and is not restored over a record with a later one.

The contract refuses nonces before rules version 3, because earlier validators cannot decode them.

**Rejected on paper.**

- Raising every version in `migrate`: a lost write's key may have no record.
- Raising every registration's version: it does not cover the owner's writes.
- A tag in the operation ID: earlier readers would keep working, but a restored write would change its ID, and evidence could not tell which logs need the tag.
- Refusing to restore over any record of the successor: one client would restore a stolen key, and another's lost deletion of it would fail.

**Cost.** Earlier releases cannot decode a new successor's descriptor, so all clients must be upgraded before a migration. A write there has about 8 more bytes, and each cached record 16. Restoring a write takes one refused request, a confirmed read and the signing key. A successor that an earlier release prepared stays exposed until the next migration, since its descriptor is fixed.

**Tests.** `TestLongLostWriteIsInvalidOnSuccessor`, `TestReplayedWriteConvictsASuccessor`, `TestWriteNonceNeedsThirdRules`, `TestLostWritesAreRestoredOnce`, `TestLostWriteDoesNotReplaceAWriteOfASuccessor`, `TestMigrationSeparatesClustersWithOneName`, `binding.test.ts`, and both outbox models with nonces.
