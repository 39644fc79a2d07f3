# A voter on a backup of an earlier cluster never served

**Found by** reading the recovery rules, and shown by an expected failure.

**Symptom.** A server was replaced, all voters later started from empty disks, and a voter was then restored from a backup that preceded both. It waited for ever, and its message named the replaced server.

**Cause.** A cluster's ID follows from its first voters, so the start from empty disks changed it. Recovery ignored the answers of another cluster.

**Fix.** A voter finds its history abandoned if every configured voter has answered, and they are the voters of the other cluster but not of its own. The existing rule then deletes its store, if a voter serves or one of the other cluster has a store at least as large. Otherwise its message names the disks to empty.

With `signs_unconfirmed`, the aggregators may lack signed entries, so the size of a store proves nothing. At first such a voter still waited for ever. It now finds its history abandoned once the other cluster has a leader, and deletes its store only when a voter serves. Without a leader its message names newer disks or a migration, and never the emptying of a disk.

**Tests.** `TestVoterOnABackupOfAnEarlierClusterRecovers`, and the procedure `replace_server_and_start_from_empty_disks` of `TestRestoreAfterProcedure`.
