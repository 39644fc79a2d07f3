# A client drops undelivered receipts once it knows of a violation

**Found by** the deterministic simulator (seed 9109410), and traced by an independent, model-run check, which repeated it on processes.

**How it showed.** A conviction named no key, although a victim had the receipt of a stale read. The aggregators had refused its first upload with status 429.

**Cause.** Both SDKs kept a covered attestation for its receipts only while they knew of no violation. The acknowledgments that call a view conflicting record one, so the victim deleted the only copy of its receipt. Evidence of a fork names no key.

**Fix.** The condition is gone in both SDKs. Such attestations still get at most half of the outbox.

**Tests.** `TestCoveredAttestationKeepsItsRefusedReceiptsAfterAViolation`, and its counterpart in `confirmation.test.ts`.

**Cost.** A victim repeats its delivery every quarter of an epoch until f + 1 members have its receipts.
