# A resent chained write was not recognized without a confirmation

**Found by** an independent, model-run test of the core, which traced [two failed checks of the full-size runs](open-results-of-the-full-size-runs.md).

**Symptom.** A pipelined put applied with its chained signature, its response was lost, and it was resent with another signature.

- If the second response was confirmed only later, the put returned with operation number 0. It had no proof, and G5 failed.
- On a convicted log it stayed `pending` and blocked its key. If an inspection found it in a saved log, it returned as `receipted` and confirmed, and G9 failed.

**Cause.** Three mistakes, each in both SDKs.

1. In an unconfirmed response, the outbox recognized only the stored signature and that of the latest send.
2. The driver logged an operation only for a holder that the outbox recognized when the response arrived. A later confirmation resolves more: a forced copy, or a signature from the original of a copied store. TypeScript also skipped the key's latest entry.
3. The outbox took an inspection of a saved log for a confirmed one.

**Fix.** A holder is the write if it has one of its chained versions, and differs only in the predecessor and the signature. The driver logs every holder that a confirmation could make a receipt. A write that a saved log shows is `saved`, and the load generator counts no saved result as cosigned.

**Rejected.** To keep every sent signature: that needs a new store format, or fails after a restart. To verify the holder's signature: a server that forges one could as well put the real one into a fork, and the forgery is evidence against it.

**Cost.** An operation log can have a holder that is never confirmed. It states only what the server signed.

**Tests.** `TestResentChainedPutThatIsConfirmedLaterHasAnOperation`, `TestResentChainedPutBlocksNoKeyWithoutConfirmations`, `TestPutThatOnlyASavedLogShowsIsSaved`, three traced tests in `chain_test.go`, and `call-outcomes.test.ts`.
