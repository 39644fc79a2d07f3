# During a handover, `migrate` dropped a confirmed deletion

**Found by** independent, model-run tests of the data tools and of the ledger.

**Symptom.** The provider failed around a replacement of the aggregators. The command took the new members' empty heads as a quorum and exited 0, and the successor served the deleted key. Without a mirror it found no saved write.

**Cause.** A quorum of any one configuration sufficed, replaced members refused to sign a last head, and nobody asked them for data.

**Fix.** The command needs 2f+1 last heads of every configuration since the last `consistent` verdict, counted by key, and all their members are sources. The contract lists only the oldest replaced configuration, so the others come from the ledger's records. Every recovered aggregator signs a last head.

**Rejected on paper.** A refusal by new members until their handover is complete: without the provider it may never be, and the migration would hang.

**Cost.** If over f old or new members are gone during a handover, the migration needs `--without-aggregators`. Replaced members of an earlier release count as gone.

**Tests.** `TestLongMigrationDuringHandover`.
