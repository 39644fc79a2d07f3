# One damaged attestation dropped the later ones silently

**Found by** an independent, model-run review of the code, as a lead.

**Symptom.** After one changed bit, a restarted aggregator's bundle lacked every later attestation of the epoch, although it had acknowledged them. For a decided epoch it answered that an attestation is not in its bundle.

**Cause.** A scan took the first damaged frame for a torn tail, and the start truncated the file there.

**Fix.** The start searches the rest of the latest file for intact frames, rewrites it with them and logs an error. A file that no longer has the size of its bundle on the ledger gives status 500, which names the damage.

**Limits.** A signed bundle with one lost leaf gives no proof from that aggregator, because every proof needs the leaf's hash. The others that acknowledged an attestation still prove it if a verdict lists their bundles.
Damage in the very last frame looks like a power loss. Views are stored apart, so no verdict or conviction depends on these files.

**Cost.** A start reads the latest file once more.

**Tests.** `TestDamagedFrameDropsNoOtherAttestation`, `TestDamageAfterIndexingIsReported`, `TestDamagedBundleIsNotReportedAsLackingAnAttestation`.
