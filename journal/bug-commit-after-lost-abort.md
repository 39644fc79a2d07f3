# A replaced aggregator committed to a list that it had aborted

**Found by** an independent, model-run test of the aggregators' handover.

**Symptom.** One replaced member committed to a new list and three aborted it. The validators stopped before the aborts were final, and two of the three restarted from empty disks or backups.
They committed, and the new group confirmed a write. The ledger then accepted a correction, and `migrate` produced a successor with the older value.

**Cause.** Such a member looked for its own abort only in the ledger's state. A relayed state lacks the blocks that are not final, and every state lacks the mempools. [Adopting a peer's commit](bug-replaced-disks-erase-commits.md) widened the trigger.

**Fix.** Only the configuration of the first finally undecided epoch is ever aborted. A process commits only to later ones, judged by the validators' first tip and every final block, and never on a relayed state.
Otherwise it stores a peer's commit separately and shows it in its summary. That prevents aborts, but counts towards no quorum.

**Still open.** The opposite vote remains possible if a restarted member follows validators that lag behind its abort, or recovers from peers that never heard its commit. Over f members must do so.
`migrate` still asks no member of a corrected list. No fix for these was tried.

**Cost.** A member that missed the takeover or lost its disk after the last verdict no longer commits. With over f such members, new aggregators wait for the final start, also those that restart after they have signed.
The stored votes and the summary each have another list. No release has either layout.

**Tests.** `TestMemberThatLostItsAbortDoesNotCommit`, `TestPeerCommitsOutlastTheReplacementOfDisksAfterTheStall`.
Expected failures: `TestMemberThatLostItsAbortDoesNotCommitWithLaggingValidators`, `TestMemberThatLostACommitUnknownToItsGroupDoesNotAbort`, `TestSplitVotesAllowSigningOrACorrection`, `TestRestartedNewMemberSignsAfterReplacedMembersLoseTheirDisks`.
