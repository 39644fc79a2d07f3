# Old public writes brought back revoked keys after a restore

**Found by** an independent, model-run test of the data tools.

**Symptom.** After a restore into a recreated cluster, a caller without a key submitted version 2 of a device key and of a registration from the old log. Both applied.

**Cause.** A write's signature names only the directory's name and owner, and a restore restarts the versions at 1.

**Fix.** `init` appends 64 random bits to the name, so no two clusters share a directory ID, and neither the protocol nor a client changes. A devnet with a generated owner key needs no suffix. For a cluster of an earlier release, `import` refuses another log's export unless the owner states that the name was never reused.

**Rejected on paper.** Restoring the exported versions: the old log's writes after the export would stay valid, among them keys that it revoked later.

**Cost.** The name in `genesis.json` and in checkpoint origins is longer. A restore that an earlier release has already made into a namesake stays exposed until it is repeated into a new cluster.

**Tests.** `TestRecreatedClusterRefusesWritesOfTheEarlierOne`, `TestRestoreRefusesDirectoryWithoutUniqueName`.

## The first fix was incomplete

An independent, model-run test of it found two gaps.

**A cluster recreated from the same description** passed the guard, which took an equal log ID for the same cluster. A descriptor does not name its ledger. `import` now requires a proof that the export's head is on the saved log. In a cluster of an earlier release, an export of a retired log whose nodes are gone, or of a mirror with unsaved entries, therefore needs `--assume-unique-name` too. `TestLongRestoreChecksHeadOfExport` shows it.

**[Fixed later](bug-lost-write-replayed-on-successor.md): a successor reuses the versions of lost writes.** If versions 2 and 3 are lost with the provider, and the key is deleted on the successor as version 2, anyone who has version 3 can submit it. The options were judged on paper only:

- `migrate` cannot skip those versions. It knows neither them nor their keys, which may have no record at all.
- A server cannot tell the write from a new one, since its signature names neither the generation nor the record that it replaces.
- Signing either would close the gap. That changes the transition rule in every node, verifier and SDK, and released clients could no longer write to a successor.

## No node can protect a log that an earlier release prepared

This covers a first log whose name has no suffix, and a successor without a write nonce.

A released client's write to such a log is a function of the directory's name and owner, the key, the version, the value and a random operation ID. A namesake's write, or one that a migration lost, has the same bytes that a legitimate new write could have.
The log's nodes have never seen it, so they cannot list it either. Any rule that refuses it thus refuses some legitimate write of a released client, and a rule that refuses those with certainty refuses all of them.

Ending the released clients' writes is what a migration by this release does, under the owner's signature and in a way that convicts a server that accepts them. A server's policy alone would break the same clients without the owner's consent, and would not bind the provider.
So no fix exists short of that migration. `TestClustersWithOneNameShareNoWrites` stays the expected failure, and `TestMigrationSeparatesClustersWithOneName` shows the remedy.
