# A stale read ended without evidence

**Found by** a review of the project's own records. An independent, model-run test reproduced it and found the case of batches.

**Symptom.** A revoked key was served on a hidden branch, and the epochs were `unverified` instead of `convicted`.

| Cause | Fix |
| --- | --- |
| All but 64 receipts were evicted once a view query had offered them, even if it reached nobody | Only receipts that f + 1 aggregators have accepted, or whose view they match, are evicted. A query whose upload fails is repeated |
| `WriteBatch` kept the receipt of its last write only | It keeps all, [narrowed](bug-padded-receipts.md) |
| Receipts that got status 429 were deleted with their covered attestation | The attestation stays in the outbox and is retried, also in later sessions. Such attestations may take half of the outbox |

Undelivered receipts need a bound. Refusing calls at 16,384 was rejected, because a confirmed call is what releases them. Calls then get the policy `require` and keep no receipt.

**What no fix can cover.** A read that misses only an *unconfirmed* write may leave no evidence. The provider puts the write at a higher index of one hidden branch than the read has on another.
The two receipts are then what an honest server signs for a read before the write, and no signature shows their order in time. If it uses one branch, it can instead spend the aggregators' budget
for receipts that contradict nothing yet, whenever the publisher is online. The verdict is `unverified` in both cases. Under `require`, neither call succeeds.

**Cost.** Up to 16,384 receipts per client while the aggregators are unreachable, and no unconfirmed result beyond that.

**Tests.** `TestReceiptsOutlastAViewQueryThatReachesNobody`, `TestRefusedReceiptsAreOfferedInTheNextSession`, `TestEachWriteOfABatchKeepsANarrowReceipt`, `TestCallsNeedAConfirmationAtTheReceiptLimit`,
and "receipts are kept until f + 1 aggregators have them or match their view" in TypeScript. [signing-last.md](signing-last.md) explains why a read that misses only an unconfirmed write leaves no evidence.
