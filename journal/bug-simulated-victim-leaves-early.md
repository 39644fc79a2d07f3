# A simulated victim left before it had sent its receipts

**Found by** seed 154 of the deterministic simulator's `adversary` workload, after the relay schedule had come into the simulator.

**Symptom.** The victim's receipts contradicted the log, and the provider stayed `unverified` instead of convicted.

**Cause.** The plan lost every report, and let the victim reach only two members at first. Its relays were the other two, so its delivery ended without the direct step, and its `Close` failed. The provider had meanwhile passed the view to the members. The simulator therefore took the attestation for one that had reached a quorum, and let the client go offline with its receipts in its store. G2 promises no conviction to an application that exits before they are sent.

**Fix.** In the simulator only: such a victim runs another session, and must then convict.

**Rejected.** The direct step could follow silent members whenever an attestation has receipts. In a withholding every session has some, and members with a long handshake queue are silent, so each session would dial all of them. Reports already ask every member in turn.

**Limit.** A restored session has no reports. That is [fixed](bug-restored-receipts-behind-silent-members.md).

## Refused receipts without a quorum

Seeds 3005200 and 3006930 failed in the same way. The provider held back the write that the victim had missed, and spent the budget for receipts on decoys. The victim reached one honest member, which refused its receipts for 3 s. Its `Close` failed with the attestation and the receipts in its store, and the simulator let it leave because a relay had passed on its view. Every verdict was `unverified`.

The simulator already gave a victim with refused receipts another session, but only if its attestation was covered. It now does so in both cases, and the victim must then convict. [No budget can tell its receipts from decoys](aggregator-bounds.md).
