# Old public writes brought back revoked keys after a restore

**Found by** an independent, model-run test of the data tools.

**Symptom.** After a restore into a recreated cluster, a caller without a key submitted version 2 of a device key and of a registration from the old log. Both applied.

**Cause.** A write's signature names only the directory's name and owner, and a restore restarts the versions at 1.

**Fix.** `init` appends 64 random bits to the name, so no two clusters share a directory ID, and neither the protocol nor a client changes. A devnet with a generated owner key needs no suffix. For a cluster of an earlier release, `import` refuses another log's export unless the owner states that the name was never reused.

**Rejected on paper.** Restoring the exported versions: the old log's writes after the export would stay valid, among them keys that it revoked later.

**Cost.** The name in `genesis.json` and in checkpoint origins is longer. A restore that an earlier release has already made into a namesake stays exposed until it is repeated into a new cluster.

**Tests.** `TestRecreatedClusterRefusesWritesOfTheEarlierOne`, `TestRestoreRefusesDirectoryWithoutUniqueName`.
