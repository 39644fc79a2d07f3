# After a migration, a replaced value was called unchanged

**Found by** an independent, model-run test of the clients.

**Symptom.** A client read an unconfirmed version 2, which a migration dropped. The publisher's replacement became version 2 of the successor, and a confirmed `GetIfChanged(key, 2)` said `unchanged`.

**Cause.** A version identifies a value only on one log, but the SDKs compared versions alone.

**First fix, which failed.** On a successor log, a known version counted once a read had returned it from that log to a client of the same store.
A read of several requests then marked its first part although it failed. After that was corrected, any read that did not update the application's cache still made the next conditional read wrong.
The caller that holds the lost value and the one that holds its replacement pass the same arguments, so no state in the SDK can tell them apart.

**Fix.** Both SDKs ignore a known version on every successor log, and the marks are gone. The gateway reads the record alone and compares its value hash with the cached one.
An application can do the same; the TypeScript SDK now returns no `value` for such a read, where it returned an empty one.

**Rejected later.** Trusting a version if every successor keeps the confirmed writes. The caller's version may be from an unconfirmed read, which the SDK cannot know. The Go SDK has `GetIfValueChanged` instead.

**Cost.** After a migration or key rotation, every read with a known version transfers the value. Package `mobile` exposes no value hash, so it has no conditional read there.
The gateway makes a second read when a cached value has changed, on any log.

**Tests.** `TestLostVersionIsUnchangedForNoSecondCache`, `TestKnownVersionOfAReplacedLogIsNotCalledUnchanged`, `TestCacheSavesTransfersButNoRead`, and "a retired log returns nothing, and a waiting call goes on with its successor" in TypeScript.
