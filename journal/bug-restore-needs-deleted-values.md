# Restored voters waited for values that every aggregator had deleted

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** After an upgrade, or two replacements of aggregators, voters on earlier backups stopped at the first overwritten value.

**Cause.** The load needed each write's value, or one certificate from f + 1 members. Members delete a replaced large or converted value after two epochs. Entries of an earlier release have no certificate, a new member drops one of a configuration that it does not know, and a promoted group has neither.

**Fix.** When a load stops, the leader reads ahead in the saved entries, under a checkpoint, and notes each key's highest version. A write that one of those replaces is loaded without its value, once a quorum has responded without it.
The store keeps it as a missing large value, which the repair fetches if anybody has it. Its assumed size leaves the quota's count with the replacement, so all replicas count alike.

| Option | Assessment |
| --- | --- |
| Members keep all certificates | Helps no data that is already stored, and no promoted group |
| Omit a saved value that a quorum lacks | An honest member that repairs its disk lacks current values too, and the record would keep a wrong size. It also takes one round trip for each such entry |
| Look for the replacement in the same page | Misses the last write of each key in each page |

**Cost.** Such a restore reads the entries twice, and the leader holds one version for each key that was written since the backup. The history lacks the omitted values.

**Tests.** `TestOnlyAWriteThatASavedOneReplacesIsLoadedWithoutItsValue`, and `exchange_groups` and `replace_4_aggregators` in `TestRestoreAfterProcedure`.
The simulator's members now delete every fourth replaced value, and its check allows a load without a value only if a signed entry replaces the write.
