# Revoking a publisher brought back the key that it had deleted

**Found by** an independent, model-run test of revocations.

**Symptom.** The provider refused a publisher's deletion, and the members enforced it. The owner revoked that publisher. The suspension ended, reads returned the key as confirmed, and `verify` accepted a new proof of it. A new owner policy did the same to the replaced key's deletions and revocations.

**Cause.** Members took a deletion that was invalid for any reason as done.

**Fix.** A deletion that fails only for its signer is *voided*. It neither suspends nor accuses, but stays stored and fails the members' reads until its record changes. `publisher revoke` and `publisher rotate` collect those and repeat each as the owner's deletion of that version, and so does `migrate`. `owner apply` and `migrate` only list those of an owner key, which may be a thief's.

| Rejected | Reason |
| --- | --- |
| The obligation outlives the signer | No server can apply the deletion, so an honest log halts |
| Members refuse to cosign the change before the deletion | The same, after a race on an honest server |
| The deletion stays valid under its old authority | A thief could delete the new key's puts |
| One member's word, since 2f + 1 answers may have only one honest holder | A faulty member with any replaced key could make the owner delete that key's records. So the command waits for all members and needs f + 1. It lists a deletion that the silent members could complete |
| Deciding from the deletion and the record alone whether the record has changed | A deletion without a limit cannot tell the owner's earlier put from a later one. The member stores the version at which it was last valid |

**The same mistake elsewhere.** A member refused a replaced owner key's deletion from a client, but took it from a peer, and a server took it from a member. All now apply the ledger's final policy.

**Tests.** `forced_voided_test.go`, `voided_deletions_test.go` of the commands, `TestMigrationAppliesOrListsAVoidedDeletion` and `TestDeletionModel`.

**Cost.** One round to the members in each of those commands. Between the revocation and the repeated deletion's own 8 s, the provider can confirm the record. A thief's voided deletions fail the members' reads of those keys until the owner decides.

The simulator's writers keep the first key after a policy has replaced it. Seed 110 of the forcing workload therefore reported a confirmed call behind a deletion that the policy had voided. Its checks now expect f + 1 members to keep such a deletion and to refuse its key. The first version skipped those checks for every deletion once a policy was final, which an independent, model-run check found too weak.

## The command gave up just before its revocation applied

A rerun of the first script on saturated cores brought the key back. While the provider withholds the publisher's deletion, the revocation needs 8.2 s of its 10 s timeout. It timed out and then applied, and the command had exited before it repeated the voided deletion, with an error that did not ask for a second run.

The command now waits a second timeout for a revocation that the aggregators enforce. Any failure that leaves the change open asks for a second run. A provider that withholds the revocation itself therefore fails the command after 20 s instead of 10. `TestLongRevocationThatAppliesLateAsksForASecondRun` shows both.

An independent test of that change had the provider refuse the owner's client from then on. Every later run failed at its revocation, and never asked the members, so the key stayed confirmed. The command now repeats the voided deletions after any failure that the provider can cause (`TestLongRevocationRepeatsAVoidedDeletionWithoutTheProvider`).
