# Bug: after a rotation, `revoke --delete-records` deleted the new key's records

Found by an independent, model-run review. The owner answers a theft with `publisher rotate`, and then runs the command. It revoked the new key, deleted its records, kept the thief's and exited 0. The manual said "do not rotate it first". The advice to rerun the command did the same once a new key was registered, and `--signer STOLEN` revoked the new key too.

**Cause.** The command took the last registered key for the stolen one, and revoked before it looked.

**Fix.** It reads the registration first. Without `--signer` it revokes only a publisher's first key. If the publisher is already revoked, it goes on only if the revoked key has signed every current record. With `--signer`, it revokes only that key. A key that is neither registered nor a signer is an error, because a typing mistake would otherwise look like a revocation.

| Option | Assessment |
| --- | --- |
| List first, and ask only if several keys have signed current records | Every revocation would wait for a listing of the whole directory, and for the validators. A rerun after the publisher has rewritten its records would still delete them all, since one key has then signed everything |
| Ask whenever the registration's version is above 1 (chosen) | One read decides. A publisher that was rotated long ago needs `--signer` too |

The cost is that the command changes nothing if neither the provider nor the aggregators answer that read. A revocation without `--delete-records` still needs none.

Test: `TestRevocationAfterARotationNeedsTheSignerAndKeepsTheNewKey`.

## Two bugs of that fix

An independent, model-run test of the fix found both.

**It deleted confirmed writes of the new key,** 128 to 256 of 4,000 in 3 of 7 runs without a fault. The command checked the signer in a read and then deleted unconditionally, which had been safe only because it revoked every key first. Each deletion now expects the version that was read, and a conflict leads to another read. That needs [forced conditional deletions](forced-deletions-in-the-outbox.md), or a provider could refuse them all. Test: `TestRecordDeletionKeepsAWriteOfTheNewKeyAfterItsRead`.

A further test showed that this condition kept a deletion from being forced behind the owner's own refused write, also for a revoked publisher, whose keys nobody else writes. So it applies only while the publisher has a registered key (`TestRevokedKeysRecordIsDeletedBehindTheOwnersRefusedPut`).

**A rerun failed** once the records were deleted, because a key without records looked misspelled. The command now finds it in the registration's history.
