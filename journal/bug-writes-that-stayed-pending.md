# Three kinds of write stayed pending without end

**Found by** an [independent, model-run test](final-check-0.4.md), whose checker expects an outcome for every write once the faults have ended. None of them lost data or gave a wrong answer.

## A replaced owner key

**Symptom.** After `owner apply` had replaced the online key, each write of the old key ended with an unknown outcome and was resent for ever. A client that opened the same store with the new key could not put those keys, because its writes queued behind them.

**Cause.** The outbox ends a publisher's write when it reads a later registration. An owner's write has no registration, and no rule took its place.

**Fix.** Both SDKs withdraw a write that is signed as the owner after three refusals that end with 403. Later writes move down and take its version.

**Rejected.** Reading the policies and calling the write `failed`. A later policy may name the same key again, and the stored signature is then valid, so only `withdrawn` is true.

**Cost.** A dishonest provider can make a client withdraw the owner's write, as it could with 413. The caller gets an error, and its deletion is still forced.

**A deletion without a call.** A second model-run test showed that 403 or 413 also withdrew a stored deletion, within the 3 s before a later run forces it. So a provider could veto it. Such a deletion now stays pending while the client has its signing key, even if the owner has replaced that key. A client with the next key withdraws it.

## A search through skipped versions

**Symptom.** A client was killed during a put. Another client's forced deletion then skipped about 700,000 versions of the key, and the log was migrated. The put was still `pending` 100 s later.

**Cause.** The killed call may have signed the write again with any higher version, so the reopened client searches those, 17 in each confirmed read. The forced entry proves all skipped versions at once, but the successor has no such entry. The search would have taken over 40,000 reads.

**Fix.** A search whose last version has no retained entry ends, and the write is `superseded`, as it would have been after the last read.

**Cost.** If the write had applied more than 17 versions above a pruned one, the long search would have found its receipt.

## A deletion that the outbox never had

**Symptom.** If a TypeScript deletion was forced before the outbox had signed it, `error.write` was `pending`, nothing ever changed that, and `waitForWrite` failed with `not_found`.

**Fix.** That status is `superseded`, the state of an outcome that the client cannot learn. The Go SDK returns no state there.

## Tests

`internal/client/outbox/unresolved_test.go`, whose traces the TypeScript outbox replays, and `forced.test.ts`.

## A write that lost its version on a convicted log

After a conviction, some load processes ended their drain only at its timeout, and kept attesting. With 300 clients and three aggregators paused for 14 s, the cause was a pending write whose version another client had taken. Only a confirmed read proves that under `require`, which background resends use if it is the client's default, and nobody confirms a convicted log.
The write therefore stays pending until a migration, and its reads are new operations to attest. With `--confirmation wait`, a saved read proved the conflict, and the drain ended within 4 s instead of at its timeout of 90 s. That was first called intended.

**Later fix.** A saved conflict meets every policy, so the Go client's background call now decides by a saved read under `require` too, as the TypeScript one did. `TestWriteThatLosesItsVersionOnAConvictedLogIsDecidedUnderRequire` shows it. Without `ContinueAfterViolation`, a client sends a convicted provider nothing, so its writes wait for the migration.
