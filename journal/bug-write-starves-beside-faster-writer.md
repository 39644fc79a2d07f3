# A write starved beside a faster writer of its key

**Found by** the project's own list of known issues.

**Symptom.** A put or deletion timed out while another client wrote the same key at least once per round trip.

**Cause.** A signature names its version, and that version was always taken when the request arrived.

**Fix.** Every replica sees each conflict as it applies the log. Once one operation ID has lost two versions, they all delay the key's other writes until it applies, for at most twice the time between those attempts, and between 0.5 and 4 s.
On a devnet, six of six deletions by both SDKs at a round trip of 300 ms then applied beside a local writer, none of whose 286 puts failed.

**Rejected.** Signing several versions at once would let the write apply twice, or after a later revocation.

**Cost.** A request with such a key waits up to 4 s, once. A client whose attempts are over 4 s apart gains nothing, and a dishonest provider can still refuse any write.

**Tests.** `TestDeletionAppliesBesideAFasterWriter`, `TestReservationOfAnAbandonedWriteExpires` and `TestDeletionKeepsItsOperationIDThroughConflicts`. The first replaces a test whose mock server inserted a write before each attempt, and runs real replicas.
