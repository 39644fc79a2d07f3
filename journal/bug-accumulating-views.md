# Concurrent reads on a slow link stopped a client

**Found by** independent, model-run tests of the Go SDK and of recorded histories.

**Symptom.** With honest nodes and a round trip of 250 to 600 ms, a gateway or Go client failed nearly every call with `ErrOutboxFull` after some minutes, and again after a restart.

**Cause.** A request names the 16 largest views. With more ticks in flight, the smaller ones were never named again. Nothing else removed them, not even an attestation, and at 1,024 calls were refused.

**Fix.** Views below the 64 largest are now removed in two cases. A confirmed one goes once a larger one is confirmed: any two quorums share an honest aggregator, so it is a prefix. All go when an attestation
takes them. A stored state with over 512 views is attested when it opens. The TypeScript SDK runs 16 requests at once, so only several tabs could get there; it has the first two rules, and keeps 16.

A proof request at a threshold of views was rejected, because its timeout would race with the read rate.

A gateway on a round trip of 600 ms, with 12% of the chunks delayed further, then answered all 544,388 requests of 30 minutes with status 200.

**Cost.** None known. Unconfirmed views still count until the next attestation.

**Tests.** `TestConcurrentConfirmedReadsKeepFewViews`, `TestStateAtTheViewLimitRecoversAndAttestsEveryView` and `sdk/typescript/test/session.test.ts`.
