# A backup from during a call reported an applied write as failed

**Found by** the project's own list of known issues.

**Cause.** The call signed the write again after a conflict. The backup has only the first version, whose holder is foreign.

**Fix.** For such a restored write, both SDKs also fetch the holders of the next 16 versions, and match them before they decide any conflict. If versions remain unsearched, the write is `superseded`.

**Cost.** Up to 16 more holder queries, and a stored flag in Go. TypeScript treats every restored unconditional write so, and may call one `superseded` that has failed.

**Tests.** `TestBackupFromDuringACallFailsNoAppliedWrite` and `call-outcomes.test.ts`.
