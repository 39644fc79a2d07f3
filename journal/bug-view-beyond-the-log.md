# One signed view beyond the log stopped all servers without advice

**Found in** the project's own records ([cheat-injection.md](cheat-injection.md)).

**How it shows.** The holder of the signing key signs a checkpoint larger than the log, and it reaches the ledger. No replica signs again.

**Cause.** A replica cannot tell that view from entries that it has lost ([bug-majority-of-lost-disks.md](bug-majority-of-lost-disks.md)). Every read appends an entry, so serving on would convict an honest provider in that case. The stop is therefore kept.

**Fix.** The refusal, the warning and the runbook name `tallyrod migrate`. The scenario `hidden_rollback_without_receipts` is restored. It reads the saved writes back from the verified listing that `export` uses, and no check is relaxed.

**Failed attempt.** A replica that had passed its continuity check ignored larger checkpoints. The expected failure then passed, but in that scenario the provider was convicted, which it otherwise is not.
Clients gained nothing: 452 of 1,320 operations were confirmed, against 463, in one run each. No change of the servers can do better, because an aggregator cosigns nothing while its log lacks a signed view.

**Cost.** None.

**Tests.** `TestLongSavedWritesOutliveAHiddenRollbackWithoutReceipts`, and the case "view beyond every log" of `TestLeaderContinuesTheLogOfAQuorum`.
