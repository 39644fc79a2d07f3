# TypeScript reports a put as pending on a full disk, and drops it

**Found by** an independent, model-run test of the clients.

**Symptom.** The put ended `unknown_outcome`, "version 2 is pending". After a restart `waitForWrite` gave `not_found`. The other calls threw LevelDB's errors, without a code of the SDK.

**Cause.** After a failed commit the client reads the store to learn whether it has the write. LevelDB must be reopened first, which writes, so on a full disk it cannot be read. The call then reported the record that only its memory had.

| Option | Result |
| --- | --- |
| Append without a sync, whose failure is definite, and then sync | Unsafe. Readers would see unsynced data, and LevelDB does not sync a log that it rotates |
| Keep reading from the open database | Unsafe where the C library flushes the rest of a failed write at close |
| Never resend a write whose call has not stored its end | It would end the resending after a crash |
| Close the database, and search its log for the commit's checksum | Chosen |

**Fix.** If no log has that checksum, the store's error says that nothing has changed, and the put fails for good. The outbox knows which records are in doubt, so a write that never reached a commit is definite too. A commit that stays in doubt, as after a failed `fsync`, is still `unknown_outcome`, and its message says so. Every error of a store is now `unavailable`, with the original as its `cause`.

**Cost.** A failed commit reads the log once, about 4 MiB.

**Test.** "a full disk fails each call with a code, and a put for good" in `call-outcomes.test.ts`.
