# A put that was refused on low disks blocked the deletion of its key

**Found by** an independent, model-run test of [the refusal of puts on low disks](bug-publisher-stops-all-calls.md).

**Symptom.** The client's deletion, which may be a revocation, stayed pending until the application canceled the put or space was free.

**Cause.** Versions are consecutive, and the refusal had status 503. A client could not tell it from an outage, so it kept sending the put.

**Fix.** The servers refuse such a write with 424. If a confirmed read shows that its version is free, and an unconditional deletion that the client can sign follows it, both SDKs withdraw it as they do after 413.
The deletion takes its version, and the put is `failed`. If a server applies the put first after all, the deletion moves up again. Without a deletion, the put stays pending and applies once space is free.
On a devnet with a nearly full file system, both SDKs deleted a key behind refused puts of 2 MiB, TypeScript in 0.3 s.

**Failed attempts.** With the refusal inside a verified response, a deletion by the second release's Go client ran for over 100 s instead of ending after 12 s. So a request still fails if all its writes are refused.
At first, a Go put behind a refused one took 35 s, because each upload postponed its timeout. The refusal now ends that call too.

**Rejected.** Status 413 would need no change to the clients, but a short lack of space would withdraw every pending put, also those that restore a value after a migration.

**Cost.** One more status. A refused call ends with an unknown outcome once the replicas have refused it, and no longer retries until its timeout.

**Later.** Clients of earlier releases need the cancellation. A conditional deletion did too, until the [new outbox](outbox-core.md#deletions).

**Tests.** `TestDeletionAppliesBehindARefusedPut`, `TestOutboxMatchesItsModelOnLowDisks` and `outbox-model.test.ts`. The first replaces a server test that sent the put and the deletion in one request, which no current client does, and checked only that the request succeeded.
