# Bug: `Close` without a deadline could last 20 s

**Found by** adding up the [relay schedule](auditor-dials.md): 8 s of a busy provider, 6 s for the first member and 5 s for the next.

**Fix.** If the application waits for an attestation that no verdict needs, those steps end after 12 s. The TypeScript SDK already has a default timeout of 10 s.

**Rejected.** A default deadline of 10 s. The schedule scales with a deadline, so every closing session would dial a member after 3.3 s, just before the end of a pause of 4 s.

Test: `TestRelayScheduleDefersEachFurtherDial`.
