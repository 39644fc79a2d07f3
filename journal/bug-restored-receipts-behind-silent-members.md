# Bug: a restored session kept its receipts if two members were silent

**Found by** [a seed of the simulator](bug-simulated-victim-leaves-early.md).

**Cause.** A delivery ended after f + 1 silent relays, because no quorum is left without them. But receipts need only f + 1 members, and a restored session has no report that would ask the others.

**Fix.** In both SDKs, the direct step follows if no report carries the receipts. While the members are overloaded, it follows only once the attestation has been posted, because many restored sessions have receipts in a withholding. The Go SDK's dials then have a [hint](view-hints.md), so an honest member answers a victim anyway.

The first version hung in the simulator: the direct step became due in the call that had already checked for it.

Tests: `TestRestoredReceiptsPassSilentMembers`, `relayed-call.test.ts`.
