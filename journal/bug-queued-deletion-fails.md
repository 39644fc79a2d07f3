# A queued deletion failed although nobody else wrote the key

**Found by** an independent, model-run test of the TypeScript SDK.

**Symptom.** It failed after a cancellation, after a key rotation, or in a tab without a signer.

**Cause.** Writes were ordered by version, and renumbered one at a time when each became next. Any obstacle then counted as a conflict.

**Fix.** Writes have a sequence number, and one commit renumbers all of a key. A write that lacks its new signature waits for a tab with the signer. That commit also checks that a new write has the next version, so two tabs cannot store the same one.

**Failed attempts.** The model test found two holes in the first fix. The check whether a failed commit had stored a write failed together with other edits. A write that another tab added during an inspection was called `superseded` without a look-up.

**Cost.** A new stored layout. All changes to the writes and stores added about 2.5 KB to the gzipped bundle.

**Tests.** "a tab without a signer sends the deletion behind a canceled write", and `outbox-model.test.ts`.
