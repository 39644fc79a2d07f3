# Bug: an older pending put undid an import

Found by an independent, model-run test of the commands. A `put` of a bad value timed out. `import --delete` of the good tree found the key unchanged and exited 0. The next `get` sent the pending put, and the bad value replaced the imported one.

**Cause.** `import` writes through clients without a store, so it never saw the state directory's outbox. An unchanged key gets no new version, so the pending write stayed valid.

**Fix.** `import` first sends those writes, as every other client command does, and stops before any change if one under its prefix stays pending. Canceling them was rejected: the user has not asked for that, and the import may not cover their keys. It holds the state directory only for that step.

Test: `checkImportAfterPendingWrites`, in `TestWritesThatAProxyHoldsUp`.
