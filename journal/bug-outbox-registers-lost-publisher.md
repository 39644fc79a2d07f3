# An outbox registers a publisher that the owner could not revoke

**Found by** an independent, model-run test of the migration fixes.

**Symptom.** `migrate --without-aggregators` loses a confirmed, unsaved registration. `publisher revoke` on another device exits 1 with "not registered". The first device's outbox then sends the registration again, and the publisher's writes are saved.

**Cause.** A revocation needs an existing registration, so it leaves no tombstone that would supersede the lost write.

**Fix.** On a successor log, the revocation of an unregistered name writes a tombstone, which takes the lost registration's version, and still fails with "not registered". A lost rotation above it fails because the tombstone has a [later origin](bug-lost-write-replayed-on-successor.md).

**Rejected on paper.** Reporting success would hide a misspelled name while the real publisher stays registered. An outbox that drops the registration loses a confirmed write.

**Cost.** A misspelled name keeps a tombstone, so `publisher add --file` refuses it.

**Test.** `TestRevocationStopsARegistrationThatAMigrationLost`.
