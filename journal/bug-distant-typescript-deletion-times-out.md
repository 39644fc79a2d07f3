# A distant TypeScript client loses every attempt to delete a contended key

**Found by** an independent, model-run test of the fixes to the write path.

**Symptom.** At a round trip of 800 ms or more, 20 of 20 deletions of a key that a local client wrote every 100 ms ended `unknown_outcome`, and those that were resolved `failed`. At 600 ms some fail beside other distant writers. Go succeeds in 5 to 7 s.

**Cause.** The servers reserve a key only after a write's second lost attempt. TypeScript needs about 13.5 round trips until its third attempt ends, which exceeds the default timeout.

**Still open.** No fix has been tried. A reservation after the first loss would also delay the key's writers after each conditional write that never returns. The alternative is fewer sequential reads after a conflict in `send.ts`.

**Cost.** The same test measured the reservations themselves, in one run: 14 local writers of one key made 270 puts in 40 s against 686 without them, with 7 timeouts against 24. Six writers lose 10 to 15%.

**Tests.** `TestSecondAttemptOfADeletionHasAReservation` is the expected failure. It covers the servers' part of the cause only.
