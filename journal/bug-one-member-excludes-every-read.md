# One aggregator excludes every reported read

**Found by** the project's own review of the [minimum read size](minimum-read-size.md).

**How it showed.** While the provider gave no confirmations, one member that overstated its minimum read size made reads fail at their timeout, although the other three could confirm them.

**Cause.** A client repeats an excluded read, and reported each repeat to the same member. An honest member was no way out either, because it passed on the first two cosignatures of its peers, whatever they claimed.

**Fix.** Both SDKs report to the next member after an exclusion. A member that collects cosignatures waits up to 75 ms for a replacement of one whose claim is above its previous collection. The Go SDK also judges an answer with spare cosignatures by its best quorum, which the provider could have presented alone.

Comparing a peer's claim with the member's own was rejected: honest claims differ for good after any overdue deletion, so every collection would wait for a peer that is down.

**Tests.** `TestOneMemberCannotExcludeEveryReadFromReports`, `TestRepeatOfAnExcludedReadIsReportedToAnotherMember`, `TestCollectionPrefersCosignaturesThatExcludeNoRead` and `confirmer.test.ts`.

**Cost.** Up to 75 ms for the first collection after an overdue deletion, if a peer is down.
