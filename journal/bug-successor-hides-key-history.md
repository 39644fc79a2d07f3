# A successor log hid a revoked key and a missing one

A successor starts with each key's last record, and without the entries before it.

**`publisher revoke --delete-records` after two revocations.** The registration is a tombstone of version 3, and the records name version 1. If version 2 was a revocation, they are the revoked key's.
If it registered another key, which wrote nothing, they are those of an earlier key and must stay. Both histories give the same state, so no search can decide, and a guess would delete good records.
The command now lists the keys that have signed the publisher's records, and `--signer` selects one. Before, the owner had to filter a listing and run `delete --file`.

**A second `delete` of a misspelled key exited 0.** On a successor the first one writes a tombstone, in case the migration lost a put, and the second took that for an earlier record.
A tombstone of version 1 proves that the key never had a value. If it was written in the current log, no lost put can follow it, so the command now fails without a write.
