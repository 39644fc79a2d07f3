# A burst of TypeScript puts made each of them slow

**Found by** the project's own list of known issues.

**Cause.** Each transaction of the outbox copied the queue of every key and every running request, for its rollback. With 3,000 puts that and its garbage took two thirds of the time.

**Fix.** A savepoint copies a queue when an event first uses it. At most 64 puts have a version read, and the others wait without a request. Deletions do not wait.

3,000 puts of different keys at once, on 4 shared cores with the cluster, in alternating runs:

| | Completed within 10 s | Until all calls have ended |
| --- | --- | --- |
| Before | 46, 32, 36 | 50, 59, 55 s |
| After | 432, 213, 299 | 19, 19, 21 s |
| Only the savepoint, one run | 109 | 26 s |

**What remains.** A burst of 500 completed at 50 puts a second on those cores, because each put has its own read and its own write request. So 3,000 need requests with several keys, as the Go SDK's `WriteBatch` has.

**Tests.** `savepoint.test.ts` and `put-burst.test.ts`.

Each TypeScript call is one mutation with its own signal, policy and requests. Sharing a request between calls of different keys would be a new rule of the core, so it was not tried. "A burst of puts of different keys shares its requests" in `outbox-model.test.ts` is the expected failure.
