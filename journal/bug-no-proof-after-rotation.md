# An attested read had no proof after a key rotation

**Found by** an independent, model-run test of the migration fixes.

**Symptom.** After a rotation on the same hosts, `attestation prove` exited 1 for a read of the old log, although its epoch had a verdict.

**Cause.** An aggregator opened only its current generation's directory, and deleted the earlier ones at the successor's first `consistent` verdict. A proof needs the old attestations, their verdicts' indexes and the old log's hashes.

No verdict was at risk. For the old log, a node that has moved is a node that is down: it reports no `ok`, and any 2f + 1 that do include an honest one that acknowledged the view. The successor refuses attestations of another log.

**Fix.** Only the old values are deleted at once. The rest stays for `attestation_retention`, and the node answers from it: `/v1/bundle-proof` searches every retained log, and the new `/v1/log-proof` names one.
It also indexes the old log's last verdicts, which it may have missed when it was stopped.

The first test gave the successor new keys and empty disks on the old ports, which destroys the only copies. It now keeps both, as the manual says.

**Cost.** The old log's entries stay on disk, and its trie in memory, for up to 24 hours. Neither was measured.

**Tests.** `TestLongReadHasAProofAfterRotation`, `TestEarlierGenerationKeepsItsAttestationsForTheirRetention`.
