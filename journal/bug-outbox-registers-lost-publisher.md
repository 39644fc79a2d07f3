# An outbox registers a publisher that the owner could not revoke

**Found by** an independent, model-run test of the migration fixes.

**Symptom.** `migrate --without-aggregators` loses a confirmed, unsaved registration. `publisher revoke` on another device exits 1 with "not registered". The first device's outbox then sends the registration again, and the publisher's writes are saved.

**Cause.** A revocation needs an existing registration, so it leaves no tombstone that would supersede the lost write.

**Still open.** No fix was tried. A tombstone for any unknown name would report success for a misspelled one while the real publisher stays registered, and an outbox that drops the registration loses a confirmed write. `pending cancel` on the first device stops the write.

**Test.** `TestRevocationStopsARegistrationThatAMigrationLost` is the expected failure.
