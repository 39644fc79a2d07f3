# A value proof stated a time after its read

**Found by** an independent, model-run test of the runbook's remedy for clocks.

**How it showed.** Two of four validators' clocks were 75 s ahead for 3 s, and were corrected. A proof made afterwards passed `verify --max-age 20s` 56 s after its key's deletion was saved.

**Cause.** A proof's time is the start of its anchor's slot, and [the slots lead the clocks](clock-steps.md) for 32 times the length of such a step. The mirror and the verdicts correct for that with a clock of their own, which an offline verifier lacks.

**Fix.** `GetWithProof` reads only once its clock has reached the anchor's time, so the stated time is true. It fails if that is over 2 epochs away. The cost is that a prover whose own clock is over about a minute behind gets an error too.

| Option | Outcome |
| --- | --- |
| Always wait | A step of an hour would hang the command until its timeout, with a message about verdicts |
| Anchor the proof in a block from before the step | True, but a client gets only the newest finality proof of a state. Not built |
| Sign each validator's clock in its votes | It changes every finality proof, and only narrows the window: a prover can still take an anchor while the clocks are wrong |

**Still open.** A prover that omits the wait can postdate its proof by the lead. Every time in a proof comes from the validators, so no verifier can detect that over a third of them were wrong.

**Tests.** `TestReadForAValueProofFollowsTheTimeOfItsAnchor` and `TestValueProofIsNotPostdatedAfterAClockStep`. `TestValueProofOfAReadBeforeItsAnchorsSlotExpires` is the expected failure.
