# A Node.js store could not be reopened after `close` on a slow disk

**Found by** the test "a write without a response and an unsent attestation survive a restart", which failed once at a load average of 170. The cause was found by reading, and reproduced with a store that takes 3 s to close.

**Symptom.** `close` returned, and the next `openClient` failed with `invalid`, because the directory's lock was held.

**Cause.** `close` waited 2 s for the store, whatever its deadline, and an open did not wait for a lock.

**Fix.** `close` waits until its deadline if that is later. It also calls the store's optional `markClosing`, because the store's own `close` follows only after the pending updates. An open by the same thread waits for a marked store. A store that is in use is still refused at once.
The Go SDK needed no change: `Close` waits until its context ends and reports a store that is still blocked, and `OpenDirectoryStore` waits for the lock.

**Cost.** An open can wait 60 s before it fails. Another thread or process is still refused while a store outlasts the deadline of `close`. The bundle's ceiling rose from 51,000 to 51,100 bytes.

**Tests.** "close waits for a slow store until its deadline" and "an open waits for a store that outlasted the deadline of close" in `directory-store.test.ts`.
