# Backups whose voters had mostly been replaced never served

**Found by** reading the recovery rules, and shown by an expected failure.

**Symptom.** A backup had the voters A, B and C, and M and N had since replaced B and C. After a loss of all disks, A waited for B and C. Without their keys, only a migration was left.

**Cause.** Raft changes its voters only with a majority of the stored ones.

| Option | Assessment |
| --- | --- |
| Run Raft with the configured voters, and leave the store's membership | Rejected by reading: the empty voters refuse a snapshot that does not list them, and the entry that would list them needs their votes |
| Remove the absent voters from Raft's configuration alone | Rejected by reading: a snapshot and a restart would bring them back, and a second restored disk would count other majorities |
| Also drop the unapplied Raft log | Rejected: a snapshot needs the batches whose roots no majority has computed |
| **One store takes the configured voters and their cluster ID** | The rest is the existing start from one backup and empty disks. Other backups are then [of an earlier cluster](bug-voter-on-a-backup-of-an-earlier-cluster.md), and are replaced |

**Fix.** A voter starts a new cluster from its store if

- every configured voter has answered and is recovering, and the empty ones are configured alike;
- no absent voter is in `peers`, which is the last step of a replacement. One that is could still be part of a running majority;
- it has the largest store among those with the latest membership, so that it supersedes the others;
- its Raft log has no unapplied change of the membership;
- `signs_unconfirmed` is off.

As after any restore, the new cluster signs nothing until its log contains those of a quorum of aggregators, and then only what a quorum holds. So an operator who removes running voters from `peers` can split the members, as by a start from empty disks, but cannot sign two logs.

**Remaining.** The refusal names the old voters or a migration with `signs_unconfirmed`, for a backup that was taken during a change of the membership, and if the configured voters are again the cluster's first ones.
The simulator never removes a replica for good, so it does not run this rule.

**Tests.** `TestVoterRecoversAfterMostVotersOfItsBackupWereReplaced`, `TestOnlyOneStoreStartsAClusterAndOnlyWithoutRisk`, and `replace_2_servers` in `TestRestoreAfterProcedure`. `TestBackupFromDuringAReplacementRecoversWithoutItsVoters` is the expected failure.
