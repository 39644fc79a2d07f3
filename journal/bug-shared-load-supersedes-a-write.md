# A write that another tab had loaded ended `superseded`

**Found by** seeds 102912, 119717, 125804, 129307, 136774, 140337 and 174285 of [the TypeScript outbox's model](bug-writes-without-an-outcome-in-100000-seeds.md), which had been taken for a known issue.

**Symptom.** After a migration, a write that had never applied ended `superseded` instead of `failed`, although the holder of its version was retained. No tab had restarted since its call.

**Cause.** A successor lacked the entry of a lower version. The original of a copied store could have moved the write down to that version, so the outbox counts it as a possible holder for any loaded write. But a tab also loads each change of another tab, and its own writes after a failed commit. Those loads have the write's latest version, and no original exists.

**Fix.** That rule applies only to a write that the store had when the client started. The Go core has the same change, although its driver has no shared loads.

**Tests.** `TestSharedLoadDoesNotSupersedeAWriteAboveAMissingVersion`, and "a write above a missing version is failed in a tab that has opened before it".

## The two other seeds

| Seed | Cause |
| --- | --- |
| 173628 | A revoked key had signed a copy with the current registration version, and the client's own withdrawn put reached the copy's limit. The tab that inspected it had no signer. The outbox compares a registration only with its own key, so that tab could not tell that the copy was invalid, and rule 14 made it `superseded`. Left open |
| 102677 | The model's lossy migration dropped a saved write, which no real one does, and a tab reported that state late |

The model's checks are unchanged, so it still reports both.
