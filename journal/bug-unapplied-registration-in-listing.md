# A listing could corrupt a store with an unapplied registration

**Found by** an independent, model-run test of leads from reading the code.

**Symptom.** The provider added a canceled registration to its listings. Every aggregator and mirror that loaded one failed at a later start with `record lacks its registration`.

**Cause.** Listed registrations were stored by key and version after a check of the owner's signature, over the one that the state root covers. Only the copy in memory was corrected. Snapshots had the same fault, and could also omit the registration.

**Fix.** Every load corrects the stored registrations from the verified records, and deletes versions beyond the current one. Opening a store does so too, which repairs an affected one unless that registration has since been superseded.

**Cost.** None known. A superseded registration is still checked only by its signature and by the records that use it.

**Tests.** `TestListingCannotReplaceAnAppliedRegistration`, `TestSnapshotCannotReplaceOrOmitAnAppliedRegistration` and `TestOpenCorrectsAStoredUnappliedRegistration`.
