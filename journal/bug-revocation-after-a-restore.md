# A revocation reported success and left the restored records of the stolen key

**Found by** reading the code, and then shown on real processes.

**Symptom.** After a restore, `publisher revoke --delete-records` printed "0 keys deleted" and exited 0. The thief's values stayed readable.

**Cause.** A restore signs every record with the owner's key, and the command selected only those that a publisher's key had signed.

**Fix.** If the owner has signed live records under the publisher's name, the command still revokes the key and deletes its records, and then exits 1 and lists the others. `--owner-records delete` or `keep` decides on them.

| Rejected | Why |
| --- | --- |
| Delete them by default | The owner's own writes under that name look the same |
| Restore the publishers' signed writes | A signature names its directory, log and version |
| Record each original signer in the restored write | Existing exports and restored directories name no signers, so they would still need this rule |

**Cost.** A script whose owner writes under a publisher's name needs the flag.

**Test.** `TestRevocationAfterARestoreDoesNotPassOverTheRestoredRecords`.
