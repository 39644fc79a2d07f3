# After one failed write, the Node.js store lost the later ones

**Found by** an independent, model-run test of the TypeScript SDK.

**Symptom.** After a moment of a full disk, a clean close and a restart, 1 of 32 writes was left.

**Cause.** LevelDB went on appending behind a torn record, and its recovery skips damaged blocks without an error.

**Fix.** The store reopens the database after a failed write, before any other use. It also keeps a checksum of its content while it is closed, and the client verifies its stored views. Damage after a crash, when there was no checksum, needed [a second fix](bug-damaged-client-state.md#the-fix-was-incomplete).

**Cost.** Opening and closing read the whole store.

**Tests.** "a failed write loses no later one", "a directory that was damaged after its close is refused", "a damaged view is named as damage, and accuses no server".
