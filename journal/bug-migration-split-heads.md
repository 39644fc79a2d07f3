# A provider made `migrate` discard a confirmed revocation

**Found by** the project's own records, and reproduced by an independent, model-run test.

**Symptom.** Three aggregators cosigned a deletion, and the fourth got another write of that version. One different tick for each made four branches. The longest won, and the deletion was listed as `invalid`.

**Cause.** Whole branches were ranked by their heads, and a tie was guessed.

**Fix.** An entry may have been confirmed unless 2f+1 last heads lack it. All such entries are replayed first. If the result for a key depends on their order, because of two writes of it or a write and a change of its publisher, the command stops. `--delete-conflicting-keys` deletes the key above both versions.

**Cost.** A provider that splits the aggregators two against two can force that stop, but no older value. The heads cannot decide that case: either pair may include the faulty member that cosigned the other branch.

**Tests.** `TestConfirmedWriteWinsAlthoughEveryLastHeadDiffers`, `TestUndecidableWritesStopTheMigration`, `TestForgedWriteIsNoConflict`.

## The first fix was incomplete

An independent, model-run test of it had the provider receipt versions 2 and 3 on a branch that only the mirror saw, and then confirm a deletion as version 2. `migrate` refused the other version 2, but applied version 3 on top of the deletion, because the transition rule compares only versions.

An unconfirmed write now applies only if the key's previous write on its own branch is the current record. `TestAbandonedBranchDoesNotReplaceConfirmedDeletion` shows it. Anyone can still [submit that version 3 to the successor](bug-restore-replayed-writes.md).
