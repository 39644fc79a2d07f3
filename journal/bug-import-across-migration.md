# Across a migration, `import` reported unsaved keys as saved, or accused an honest server

**Found by** independent, model-run tests of the data tools and of leads from reading the code.

**Symptom.** One import exited 0 while none of its 21,644 entries in the successor was saved. Another failed with a violation although no server had cheated.

**Cause.** It waited for each client's write of the highest index, and for the read of the largest head, without comparing their logs. A successor's indexes restart at 0.

**Fix.** A pass belongs to one log, and ends with an unknown outcome if the clients have left it. The import also waits for the last read of every client, not only for the largest.

**Cost.** An import that spans a migration must be run again. Repeating it automatically could undo a revocation made meanwhile.

**Tests.** `TestLongImportAcrossMigration`.

## The test had been eased

It had come to wait for idle workers and to use the policy `wait`, so that no call failed in the outage. It now runs that case and the original one. An import whose call fails asks for the latest log, so its error names the migration too.
