# A damaged state.db dropped a write or accused the server

**Found by** an independent, model-run test of the Go SDK and the commands.

**Symptom.** Eight zeroed bytes in a stored view made the client fail closed for good. In a key, they dropped a pending deletion without an error.

**Cause.** bbolt has no checksum of its data pages, and silently uses the previous commit if the latest meta page is damaged. Stored views were not verified.

**Fix.** Each commit stores the sum of the CRC-32C of all entries. Opening compares it, and checks both meta pages. The signatures of stored views are verified, which also covers other stores and files of earlier releases.

**Cost.** Opening reads the whole file. A file of an earlier release has a checksum only from its next commit on.

**Tests.** `TestOverwrittenStateFileIsDetectedOrIntact`, `TestDamagedViewInAStoreWithoutChecksumsAccusesNoServer`.
