# A restored state cancels a write that is saved

**Found by** an independent, model-run test of the outcomes of calls.

**Symptom.** The state is copied during a put that is signed again and saved. The copy cancels it and gets `failed` without an error: in TypeScript always, and in Go while its resend is in flight.

**Cause.** By reading: the [check for a retry](bug-backup-during-call.md) follows `failWithdrawn` in `outbox/resolve.go`, and covers only pending writes in `write-order.ts`.

**Still open.** No fix was tried, and it has no test. That check must also cover withdrawn writes.
