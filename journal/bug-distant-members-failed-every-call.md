# With distant aggregators, a forced deletion failed every held call

**Found by** an independent, model-run test of the core, with 260 ms between the servers and the aggregators.

**Symptoms.** One publisher's 12 forced deletions a second failed 209 of 225 calls of another client. After one stall of 5 s the outage never ended, because each failed version read made a further deletion forced. And one near member with a false minimum read size failed 150 of 150 reads.

**Cause.** Two rules of the servers took an overdue confirmation for an outage. A confirmation is overdue after 220 ms, so always at that distance.

**Fixes.** Servers refused their held calls when they applied a forced deletion in such an outage. That rule is gone. It preceded the [minimum read size](minimum-read-size.md), which makes clients repeat those reads, and a held read under `background` is concurrent with the deletion anyway.
A server takes a raised minimum read size only after 1 s without any new quorum.

**Rejected.** Refusing only the reads below the cosignatures' minimum read size, which a faulty member could use.

**Tests.** `TestForcedDeletionsFailNoCallOfAnotherKey` and `TestNearMemberCannotExcludeReadsFromADistantQuorum`.

**Cost.** After a suspension of under 1 s, confirmations resume up to 1 s later.
