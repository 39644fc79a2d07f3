# A migration from the latest listing kept a thief's writes

**Found by** reading the code, and shown by an expected failure.

**Symptom.** The provider withheld a revocation or an owner policy, and no node had the saved state or the entries after it. `migrate` logged a warning and registered a successor with the thief's later writes.

**Cause.** A listing has no indexes. It is the same whether the stolen key wrote a record before the revocation, when it may be saved, or after it. So no rule can select the thief's records, and either default breaks a promise.

**Fix.** The command stops before it writes the successor, and lists each live record that would be excluded if it were the listing's last entry. `--ambiguous-records delete` or `keep` decides, and `later-writes.jsonl` has each as `ambiguous`.

**Cost.** In that case the directory is unavailable until the owner reruns the command. A record that the thief has replaced does not come back.

**Test.** `TestMigrationFromTheLatestListingDropsPutsBehindAWithheldRevocation`.
