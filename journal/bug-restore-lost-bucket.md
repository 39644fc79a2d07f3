# The recovery of a lost bucket restored nothing

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After the bucket had lost its values, `import` of an export printed `0 keys written` and exited 0, and the reads still failed.

**Cause.** It compared only value hashes, which the servers still had.

**Fix.** The comparison asks for no values, so a lost one cannot fail it. A restore then reads each existing value above 32 KiB, and writes it again if no server can provide it.

**Cost.** A restore downloads those values, and a lost one takes the read's timeout.

**Tests.** `TestLongRestoreRewritesValueThatTheBucketLost`.
