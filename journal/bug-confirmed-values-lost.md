# Confirmed values were lost with the provider

**Found by** an independent, model-run test of the data tools, and for values above 32 KiB by the project's own records.

**Symptom.** After the servers were killed under a load of 4 MB/s, 6 to 30 confirmed values of 4,000 bytes existed nowhere. Small values behind a large one were lost too.

**Cause.** Aggregators cosign entries without values. A busy leader streams no values, none streams large ones, and an aggregator stores values only in log order.

**Fix.** A server holds the response to a write on the confirmed route until 2f+1 aggregators report its value. Aggregators store streamed values right after the replay, and the leader asks for their progress sooner. The tombstone of `--delete-missing-values` has the lost write's operation ID, so that an outbox can write the value again.

That hold bound neither a hostile provider nor a writer under `background`. [Value signatures](#value-signatures-close-it-for-writes) now do.

**Rejected on paper.** Cosigning only entries whose values have arrived would close that, but one value of 16 MiB on a link of 20 Mbit/s would fail every read for 7 s. Refusing the write at the timeout would stop all writes behind one value that the aggregators cannot fetch. A complete fix needs a signed statement about values that both SDKs check.

**Cost.** A write waits for the transfer of its value and of all earlier ones. The latency was not measured.

**Tests.** `TestConfirmedWriteWaitsUntilAQuorumHasItsValue`, `TestLongPublisherRestoresValueLostWithTheProvider`.

## The fix let an outbox register a revoked publisher

An independent, model-run test of it found that `publisher revoke` writes nothing over the tombstone of `--delete-missing-values`, and that another device's outbox later restored the registration.

The tombstone of a registration now has a random operation ID, so no outbox recognizes it. The owner must add that publisher again. `TestDeletedRegistrationHasNewOperationID` shows it.

## The hold's timeout confirmed the write

A server now answers 503 at the timeout if the response could have a confirmation. The write stays pending, and its retry is confirmed once the values have arrived. The cost is that writes with a value fail, also under `wait`, while the aggregators cosign but cannot fetch an earlier value. Reads and deletions go on. `TestWriteIsNeverConfirmedWithoutItsValue` shows it.

`TestCosignatureCoversValues` is the expected failure for the rest. A prototype that cosigned only checkpoints whose values are synced failed `TestOverdueSubjectSuspendsUntilItArrives`, and was not measured. It would make every read wait for every earlier value, and undo the [fix for a successor's first minutes](bug-successor-suspended-during-listing.md).

## A second attempt failed on the real system

This prototype cosigned the prefix up to the synced end of the value journal, and synced that journal after each append. It did not wait for a listing, so a successor's first minutes were unchanged.
That test passed, and so did package `aggregator`. `TestOverdueSubjectSuspendsUntilItArrives` still failed, because it expects a cosignature while a value is withheld.

Each row is one run of `simulate` for 25 s with 4,000 reads a second under `require`. Other jobs kept the load average of the 32 cores at 190 to 250, so only the order of magnitude counts.

| Writes a second | Read p50 and p99 before | With the prototype |
| --- | --- | --- |
| 1,000, of Woodvale's sizes | 124 and 320 ms | 369 and 1,296 ms |
| 800 of 4 KiB, which a leader does not stream | 30 and 250 ms | 242 and 1,720 ms |
| 1,000, of which 1 has 4 MB | 73 and 197 ms | 7.4 and 13.2 s; 285 operations failed |

Every read waits for every earlier value, and after 250 ms its client turns to the aggregators. So one publisher's ordinary upload stopped all readers, which is worse than a loss that the writer's outbox repairs. The prototype was dropped.

Two designs remained:

- **A second kind of cosignature, on values,** that only a write's confirmation needs. It leaves reads fast. It changes the confirmed routes, the servers' quorums, the edges and both SDKs' stored write states, and a reader can still see a value that is then lost.
- **The prototype, with a server that gives each value to 2f+1 aggregators before it sequences the write.** That closes every case, but aggregators must store values that no entry names yet, and a busy leader must stream all values again.

Holding the plain write route too was rejected: `background` promises to return at once, and a hostile provider would not hold it.

## Value signatures close it for writes

The first design was built, on routes of its own, so no existing message or stored format changes.

**Fix.** Both SDKs report a write with a value as confirmed only with the signatures of 2f+1 aggregators that have synced the values under its view, or once it is `saved`. `GetConfirmedOperation` stays below a receipted write without them.
Servers, edges and aggregators relay the queries in batches, so an aggregator signs once per batch. The 2f+1 members that `migrate` asks include an honest signer.

Nodes of earlier releases lack the routes. Counting their 404 as consent would have kept the bug during an upgrade, and behind a proxy, so the client waits for `saved` instead.

**Still open.** A confirmed read can return the value of a write that is never confirmed to its writer. `migrate` cannot tell whether one did, so it must not bring back the key's older value: it stops, and `--delete-missing-values` deletes the key until the writer's outbox restores it.
An independent, model-run test met that in 2 of 4 kills of all servers during overwrites of 2 MB. Only cosignatures that cover values would end it, and that attempt failed above. `TestCosignatureCoversValues` stays its expected failure.
Clients of earlier releases have only the server's hold.
After a migration has made a write pending again, `GetConfirmedOperation` no longer stays below its old number.

**Cost.** A write with a value takes one more round trip to the provider, one from there to the aggregators, and a sync of their value journals. After a restart, a receipted write is listed as unconfirmed until it is saved or awaited.

Three alternating runs of `simulate` for 8 s, with 1,000 writes and 4,000 reads a second under `require`, on 16 cores that other jobs shared:

| | Before | After |
| --- | --- | --- |
| Write p50 | 10.9, 13.4, 14.5 ms | 24.9, 19.9, 21.3 ms |
| Read p50 | 7.8, 9.1, 9.9 ms | 9.5, 7.4, 8.1 ms |
| CPU of all nodes per operation | 419, 478, 410 µs | 493, 445, 492 µs |

**Tests.** `TestLongMigrationLosesNoConfirmedValue`, `TestWriteIsNotConfirmedWithoutItsValue`, `TestForgedValueConfirmationConfirmsNoWrite`, `TestSavedWriteNeedsNoValueConfirmation`, `TestValueSignatureCoversOnlyStoredValues`, `values.test.ts`.

## An independent, model-run test of that fix found two bugs

**A rerun of `import --wait receipted` exited 0 for a value that no aggregator had.** It counted the key as unchanged after a confirmed read. Under `require` it now waits until such reads are saved, which costs a rerun a few blocks and needs the ledger. `TestLongMigrationLosesNoConfirmedValue` shows it.

**Puts ended with an unknown outcome after the round trip rose from 20 ms to 2.4 s.** Each value query was canceled after about 1 s. In both SDKs it now stays open beside the next ones. `TestLateValueAnswerConfirmsItsWrite` and `values.test.ts` show it.
