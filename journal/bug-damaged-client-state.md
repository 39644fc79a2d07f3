# A damaged state.db dropped a write or accused the server

**Found by** an independent, model-run test of the Go SDK and the commands.

**Symptom.** Eight zeroed bytes in a stored view made the client fail closed for good. In a key, they dropped a pending deletion without an error.

**Cause.** bbolt has no checksum of its data pages, and silently uses the previous commit if the latest meta page is damaged. Stored views were not verified.

**Fix.** Each commit stores the sum of the CRC-32C of all entries. Opening compares it, and checks both meta pages. The signatures of stored views are verified, which also covers other stores and files of earlier releases.

**Cost.** Opening reads the whole file. A file of an earlier release has a checksum only from its next commit on.

**Tests.** `TestOverwrittenStateFileIsDetectedOrIntact`, `TestDamagedViewInAStoreWithoutChecksumsAccusesNoServer`.

## The fix was incomplete

**Found by** an independent, model-run test of the SDKs' fixes.

**Symptoms.** An intact Node.js state was refused after a rollback and a second upgrade. Damage after a crash dropped writes without an error.

**Cause.** The Node.js store wrote its checksum only at `close`, and the second release left that file stale.

**Fix.** Each commit updates a checksum and a commit count in the database. A file beside it has a lower bound of that count, which shows a lost end of LevelDB's log.
The file also has LevelDB's manifest number. A higher number shows an open by an earlier release, and the checksum is then computed anew.

**Cost.** A commit reads and hashes the values that it replaces, and writes that file without a sync. After a power failure the bound can be lower than the count.

**Tests.** "a directory that an earlier release has changed is not refused", and "a directory whose last commit was damaged after a crash is refused".
