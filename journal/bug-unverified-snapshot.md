# A snapshot was loaded without any check after 5 s

**Found in** the project's own records ([retention.md](retention.md)).

**How it showed.** It was not seen in a run. If the exporter had no link to an audited state for 5 s, the importer loaded whatever it sent, and the exporter was then its second replica.

**Cause.** The timeout had no check in place of the link.

**Fix.** Such a snapshot is loaded only if a replica other than the exporter has the same head. The import verifies every record against that head.

A linked snapshot's entries after the `saved` head must also pass the transition rule. The rebuilt trie selects each current registration by its hash, and the exporter adds each replaced write in a frame that earlier releases ignore.

**Incomplete at first.** If the replaced write's entry was pruned, the importer accepted any version above 1. Even the full rule does not reveal a valid alternative, such as another timestamp or a wrong refusal.
The exporter normally waits for an agreed root, so this mattered only if it had miscomputed its last batches while every other current replica was down.

- Refusing that export would stop two intact voters of three whenever the third dies while one of them needs a snapshot.
- Exporting the state of the last agreed batch would need a Pebble snapshot for each batch, and none survives a restart.

**Second fix.** Such a snapshot has the batches since the last agreed or `saved` head, from the Raft log, and the records that they replaced. The importer checks those records against the link's trie, sequences the batches again and compares every entry.
A replaced record whose entry is pruned comes from Pebble, so the rotation of the records now stays behind the agreed size. If the record is gone nevertheless, the export fails.

**Third fix.** An undisputed exporter still sent only the batches that its own Raft log had. It now takes the others from its peers' logs, which are equal up to a common position, and sends nothing without all of them.
That alone would have stopped healthy clusters, because a restart forgets the agreed root and the Raft log is compacted up to it. So the head of that root, or of a verified import, is stored in `agreed-head` before each compaction.

**Cost.** A snapshot without a link needs a third replica of this release. If every Raft log has lost a batch after the stored head, or a replaced record is gone, only `migrate` remains. A busy replica replaces one small file a second.
Between this release and an earlier one a snapshot has no batches, so its entries are checked only for validity until the upgrade ends.

**Tests.** `TestUnlinkedSnapshotNeedsASecondReplica`, `TestLinkRefusesAnOutdatedWriteAfterTheSavedHead`, `TestLinkRefusesAWriteOfARevokedPublisher`, `TestLinkRefusesAnOutdatedWriteOverAPrunedOne`,
`TestSnapshotMustHaveTheResultsOfItsUnagreedBatches`, `TestUnagreedWriteNeedsTheRecordThatItReplaced`, `TestMiscomputedSnapshotOfTheOnlyCurrentVoterIsRefused`, `TestWrongTimestampIsRefusedWithoutItsBatch`,
`TestMiscomputedSnapshotIsRefusedWithoutItsRaftLog`, `TestSnapshotNeedsEveryUnagreedBatch`, `TestAgreedStoreIsExportedAfterARestartWithoutItsRaftLog`.
