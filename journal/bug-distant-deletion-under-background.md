# Under `background`, a distant client lost every attempt to delete a contended key

**Found by** measuring the [earlier reservation](outbox-core.md#deletions) on a slow link.

**Cause.** A response under `background` has no confirmation, so it proves no conflict. Each lost attempt then took an inspection of three round trips.

**Fix.** After its first inspection, a call asks for confirmed responses. It has then waited for a confirmation anyway.

A near client put the key every 100 ms. A proxy delayed each request of the distant one by the round trip, and each handshake by two. These are the deletions that succeeded within 10 s, in one run each on busy cores:

| Round trip | Policy | Go, before and after | TypeScript, before and after |
| --- | --- | --- | --- |
| 600 ms | `require` | 5 and 5 of 5 | 5 and 5 of 5 |
| 1,200 ms | `require` | 5 and 5 of 5, in up to 6.0 s | 5 and 5 of 5, in up to 4.4 s |
| 600 ms | `background` | 3 and 5 of 5 | 3 and 5 of 5 |
| 1,200 ms | `background` | 0 and 3 of 5 | 1 and 5 of 5 |

**What remains.** The first loss still takes an inspection, so under `background` a deletion needs about 7 round trips.

**Cost.** Such a call waits for a late confirmation, as one under `wait` does.

**Tests.** `TestContendedDeletionUnderBackgroundHasOneInspection` and its twin in `outbox-model.test.ts`.
