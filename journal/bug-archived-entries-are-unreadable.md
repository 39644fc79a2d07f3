# Archived entries could not be read once their hashes were archived

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With a bucket, every request for entries below the last 65,536 pruned ones failed. `watch` exited, and a mirror's history was cut off for good.

**Cause.** An archive is verified against its leaf hashes. The error for an archived tile was formatted into the bucket's own error, so the handler never loaded that tile. The tests had archived entries, and archived hashes, but never both.

**Fix.** The check of an archive loads its four tiles, without downloading the archive again. [Other callers](lookups-of-log-hashes.md) had the same mistake.

**Cost.** Four range requests for each archive whose tiles are not cached.

**Test.** `TestArchivedEntriesAreReadAfterTheirHashesAreArchived`.
