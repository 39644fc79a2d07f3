# `simulate` counted a redelivered attestation as a second one

**Found by** a model-run test of an outage of two aggregators with 500 independent readers.

**Symptom.** An overloaded run failed `G5` with "client 471 attested its operation 5 twice", the first of 253 failures. A repetition with a history had 51.

**Cause.** The load generator ends an independent reader's session as a crash would. The SDK reports each covered attestation at once, but stores the coverage when the whole batch of deliveries has ended. A session that opened the store before that delivered the same signed attestation again, which is the right behavior after a crash, and the generator recorded both reports. In all 51 pairs, both reports had the same operations and size, and the second was of a restored attestation.

**Fix.** For a reader with a store, the generator omits the second report of an attestation with the same hash. A third report, or another attestation of the same operations, still fails `G5`. The checker and the SDK are unchanged. Both runs above predate the fix in [bug-aggregator-outage-load.md](bug-aggregator-outage-load.md). That same overloaded build with only this change passed `G5` in one run, with 5,178 attestations.

**Cost.** The generator keeps 32 bytes for each attestation of such a reader. `G5` no longer detects one needless redelivery by such a reader.

**Tests.** `TestRedeliveryByALaterSessionIsNoSecondAttestation` in `internal/simulation/load`, which fails without the fix.
