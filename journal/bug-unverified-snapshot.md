# A snapshot was loaded without any check after 5 s

**Found in** the project's own records ([retention.md](retention.md)).

**How it showed.** It was not seen in a run. If the exporter had no link to an audited state for 5 s, the importer loaded whatever it sent, and the exporter was then its second replica.

**Cause.** The timeout had no check in place of the link.

**Fix.** Such a snapshot is loaded only if a replica other than the exporter has the same head. The import verifies every record against that head.

**Still open.** A linked snapshot's entries after the `saved` head are checked for signatures and roots, but not for versions and registrations. The exporter normally waits for a second replica's root,
so this matters only if it has computed a wrong result in its last batches while every other current replica is down.

- Refusing that export would stop two intact voters of three whenever the third dies while one of them needs a snapshot.
- The transition rule needs each replaced record. The link has only its hash, and its entry is pruned if it is older than the retention. Even that would not reveal a valid alternative, such as another timestamp.

A complete fix must keep the state of the last agreed batch, so that the importer applies the later ones from the Raft log.

**Cost.** A snapshot without a link needs a third replica of this release.

**Tests.** `TestUnlinkedSnapshotNeedsASecondReplica`. `TestLinkRefusesAnOutdatedWriteAfterTheSavedHead` is the expected failure.
