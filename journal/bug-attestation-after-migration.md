# After a migration, every `Close` failed

**Found by** an independent, model-run test of the clients.

**Symptom.** A client had an unattested session when the owner migrated and stopped the old nodes. For 26 of 90 such clients, every later command took 15 s and exited 3. With a timeout of 10 s, it happened to any client.

**Cause.** The attestation could only go to the ledger, which takes 64 unresolved direct views per log, and nobody resolves those of a stopped log. The SDKs gave up only when the contract dropped the log.
Before posting, they also asked the stopped nodes for a proof, which used the caller's whole deadline.

**Fix.** That request leaves time for the post. If the old aggregators give no quorum, and the final state shows that the replaced log's direct views are full and its audit two epochs behind its successor's, the attestation is reported once as not covered and deleted.
Its confirmed operations needed none. A larger table in the contract would only have moved the limit.

A first version lacked the condition on the audit. Seed 113 of the deterministic simulator then lost a view while the old aggregators still ran.

**Cost.** An unconfirmed view of a replaced log is then never audited. Its epochs get no verdict in any case.

**Tests.** `TestAttestationThatAReplacedLogCannotTakeIsReportedOnce`, `TestShortSessionPostsTheAttestationOfASilentReplacedLog` and `sdk/typescript/test/delivery.test.ts`.
