# An old ledger state let a replaced owner key retire aggregators

Found by an independent, model-run test, from reading the code. It was reproduced in the audit core, not on processes.

An aggregator checked a retirement against the owner policy of its ledger tip. After a restart, that tip can be any old final state: one that another node relays while the validators do not answer, or the stored proof of a takeover. Such a state may precede the first policy, and then the first key alone could retire the member, which is permanent. The same held for replaced roots.

| Option | Problem |
| --- | --- |
| Accept no retirement on a relayed state | Validators that are catching up also vouch for an old state |
| Store the highest policy sequence | A new field on disk for what the log already has |
| **Refuse while the log has a later policy than the tip** | Chosen. It does not help a member whose log lacks that policy too |

A member that is already retired skips the check. Otherwise a policy that a provider stored without the ledger would keep its last head from a migration.
