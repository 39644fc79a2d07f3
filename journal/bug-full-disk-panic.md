# A start on a full disk panicked

**Found by** independent, model-run tests of storage and of backups.

**Symptom.** A server, an aggregator and a mirror exited with code 2 and `panic: MANIFEST flush failed`.

**Cause.** The earlier fix recovered from the panic only on the goroutine that opens the store, and Pebble flushes on another.

**Fix.** As for [the hang](bug-manifest-sync-hang.md): a fatal error exits with code 1 on any goroutine.

**Cost.** `Open` no longer returns that error, so `TestOpenOnAFullDiskIsAnError` checks the exit of a child process.

**Tests.** `TestFailedManifestSyncOfAFlushEndsTheProcess`.
