# A write that retries its confirmation blocks its key

**Found by** an independent, model-run test of the confirmation retries.

**Symptom.** With two aggregators down, a put under `require` retries for its 60 s, and a deletion of that key under `wait` times out. Both SDKs showed it in one run; `6f73e8b` does not.

**Cause.** By reading: the [retries](bug-handover-fails-confirmed-calls.md) hold the key (`client/write_send.go`, `publisher.ts`).

**Still open.** No fix was tried, and it has no test. The retries stay, because without them a change of configuration fails calls under the default policy.
