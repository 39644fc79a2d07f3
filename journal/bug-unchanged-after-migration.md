# After a migration, a replaced value was called unchanged

**Found by** an independent, model-run test of the clients.

**Symptom.** A client read an unconfirmed version 2, which a migration dropped. The publisher's replacement became version 2 of the successor, and a confirmed `GetIfChanged(key, 2)` said `unchanged`.

**Cause.** A version identifies a value only on one log, but the SDKs compared versions alone.

**Fix.** On a successor log, a known version counts only if a read has already returned it from that log to a client of the same store. Otherwise the value is transferred.
Ignoring known versions on every successor was rejected, because one key rotation would end conditional reads for good.

**Cost.** One transfer per key and store after a migration, and one more request in TypeScript. An application that discards that result and keeps its older value is still told `unchanged`; `ValueHash` shows the difference.

**Tests.** `TestKnownVersionOfAReplacedLogIsNotCalledUnchanged`, and "a retired log returns nothing, and a waiting call goes on with its successor" in TypeScript.

## The fix was incomplete

An independent, model-run test of the SDKs found that a read of several requests marked the first part as returned although it then failed. Both SDKs now mark after the whole call (`TestFailedGetManyMakesNoVersionUnchanged`, `call-outcomes.test.ts`).

**Still open.** The store cannot know which cache of the application got the value (`TestLostVersionIsUnchangedForNoSecondCache`). That needs a query by value hash, or no conditional reads on any successor.
