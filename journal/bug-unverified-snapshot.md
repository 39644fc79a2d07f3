# A snapshot was loaded without any check after 5 s

**Found in** the project's own records ([retention.md](retention.md)).

**How it showed.** It was not seen in a run. If the exporter had no link to an audited state for 5 s, the importer loaded whatever it sent, and the exporter was then its second replica.

**Cause.** The timeout had no check in place of the link.

**Fix.** Such a snapshot is loaded only if a replica other than the exporter has the same head. The import verifies every record against that head.

A linked snapshot's entries after the `saved` head must also pass the transition rule. The rebuilt trie selects each current registration by its hash, and the exporter adds each replaced write in a frame that earlier releases ignore.

**Still open.** If the replaced write's entry is pruned, or the exporter runs an earlier release, the importer knows only that the key existed, and accepts any version above 1. The exporter normally waits for a second replica's root,
so this matters only if it has computed a wrong result in its last batches while every other current replica is down.

- Refusing that export would stop two intact voters of three whenever the third dies while one of them needs a snapshot.
- So would refusing a write over a pruned one. Even the full rule does not reveal a valid alternative, such as another timestamp.

A complete fix must keep the state of the last agreed batch, so that the importer applies the later ones from the Raft log.

**Cost.** A snapshot without a link needs a third replica of this release.

**Tests.** `TestUnlinkedSnapshotNeedsASecondReplica`. `TestLinkRefusesAnOutdatedWriteAfterTheSavedHead`. `TestLinkRefusesAWriteOfARevokedPublisher`. `TestLinkRefusesAnOutdatedWriteOverAPrunedOne` is the expected failure.
