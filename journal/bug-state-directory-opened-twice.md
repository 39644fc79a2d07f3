# One Android process could open a state directory twice

**Symptom.** With bbolt's Android lock compiled on Linux, a second open in the same process succeeded, and 2 of 102 acknowledged commits were lost.

**Cause.** On Android, bbolt locks with `fcntl`, whose locks belong to the process. Our own `flock` on `state.db.lock` was held only while the file was created.

| Option | Result |
| --- | --- |
| A set of open paths in the process | A second mechanism, which must resolve links and misses a second copy of the library |
| bbolt's `OpenFile` hook, with `flock` on the database | Conflicts with bbolt's own locking on other platforms, and lapses between the three opens that check the file |
| Hold `state.db.lock` until `Close` | Chosen. `flock` and Windows' `LockFileEx` belong to a descriptor |

An open still retries on bbolt's lock, which is all that a client of an earlier release holds.
Nodes, devnets and exports already held such a lock, and the TypeScript SDK has its own. Pebble refuses a second open in one process.

**Test.** `TestDirectoryStoreIsExclusiveWithoutTheDatabaseLock`. Nothing ran on an Android device.
