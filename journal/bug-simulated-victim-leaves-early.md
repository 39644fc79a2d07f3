# A simulated victim left before it had sent its receipts

**Found by** seed 154 of the deterministic simulator's `adversary` workload, after the relay schedule had come into the simulator.

**Symptom.** The victim's receipts contradicted the log, and the provider stayed `unverified` instead of convicted.

**Cause.** The plan lost every report, and let the victim reach only two members at first. Its relays were the other two, so its delivery ended without the direct step, and its `Close` failed. The provider had meanwhile passed the view to the members. The simulator therefore took the attestation for one that had reached a quorum, and let the client go offline with its receipts in its store. G2 promises no conviction to an application that exits before they are sent.

**Fix.** In the simulator only: such a victim runs another session, and must then convict.

**Rejected.** The direct step could follow silent members whenever an attestation has receipts. In a withholding every session has some, and members with a long handshake queue are silent, so each session would dial all of them. Reports already ask every member in turn.

**Limit.** A restored session has no reports. If its first f + 1 members are silent, its view goes to the ledger, and its receipts wait for one of them or for the next session.
