# Bug: one refused read stopped `revoke --delete-records`

Found by an independent, model-run test, in two forms.

| Trigger | Effect | Cause |
| --- | --- | --- |
| The provider answers 503 to the read of one record, or of the registration | No deletion was ever forced, and the thief's record stayed confirmed | The command must not delete a record that another key has written since the listing, so it needed both reads, and asked only the provider |
| The command is rerun after a migration while the old servers are silent | It revoked a second time, which hides the revoked key, and then asked for `--signer` | The read of the revocation had 2 s, spent them on the old servers, and its failure counted as "not revoked" |

**Fix.** The command's client always falls back to the aggregators, and a failed read no longer leads to a write.

A read from the aggregators has no log position, and the command used that position to wait until the revocation was saved before it listed the records. It now asks for a listing whose own head is saved, unless it has just saved the revocation itself. The first idea, two listings with a wait between them, leaves a gap: the second may be of another branch.

Deleting without the read, as `delete --file` does, was not an option, because it could remove a record of the publisher's new key.

Tests: `TestRecordsAreDeletedAlthoughTheProviderRefusesARead`, `TestRevocationIsNotRepeatedAfterAMigrationFromSilentServers`.
