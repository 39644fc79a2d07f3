# A distant TypeScript client loses every attempt to delete a contended key

**Found by** an independent, model-run test of the fixes to the write path.

**Symptom.** At a round trip of 800 ms or more, 20 of 20 deletions of a key that a local client wrote every 100 ms ended `unknown_outcome`, and those that were resolved `failed`. At 600 ms some fail beside other distant writers. Go succeeds in 5 to 7 s.

**Cause.** The servers reserve a key only after a write's second lost attempt. After each loss, TypeScript read the registration and the key, and then fetched and proved the holder that the confirmed response had already shown. Its third attempt ended after about 13.5 round trips.

**Fix.** A confirmed response's holder decides the attempt, as in Go, so one read precedes the next. A deletion takes 5 to 7 round trips. On a devnet behind delaying TCP proxies, under `require`:

| Round trip | Applied before | Applied after |
| --- | --- | --- |
| 800 ms | 0 of 5 | 5 of 5, in 4.6 to 7.2 s |
| 1,000 ms | 0 of 5 | 5 of 5, in 6.5 to 8.8 s |
| 1,200 ms | 0 of 5 | 3 of 3 alone, in 6.1 to 8.6 s; 0 of 5 on loaded cores |
| 1,400 ms | not run | 0 of 5 |

**Later.** Three attempts exceeded the default timeout from about 1.2 s. Under `background` a response has no confirmation, so 0 of 5 applied at 600 ms. A deletion now has an [earlier reservation](outbox-core.md#deletions).

**Rejected.** A reservation after the first loss has no estimate of the client's round trip, and the server cannot tell whether the write will return. Each failed conditional write, each hedged copy and each replay of a public write would stop its key for 4 s.

**Cost.** None for this fix. The first test measured the reservations themselves, in one run: 14 local writers of one key made 270 puts in 40 s against 686 without them, with 7 timeouts against 24. Six writers lose 10 to 15%.

**Tests.** `call-outcomes.test.ts` and `outbox-model.test.ts` count the requests. `TestSecondAttemptOfADeletionHasAReservation` checks the reservation.
