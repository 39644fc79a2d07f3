# A saved write had an unknown outcome

**Found by** the project's own list of known issues.

**Cause.** A failed confirmation failed the call, although the write had been saved meanwhile. TypeScript called it `pending` once it had left the outbox.

**Fix.** Both SDKs return a saved write without an error, when the wait for its confirmation ends.

**Tests.** `TestSavedWriteNeedsNoConfirmation` and `call-outcomes.test.ts`.
