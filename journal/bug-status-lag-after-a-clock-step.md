# A validator understates its lag after a clock step or a pause

**Found by** the deterministic simulator (9 of 20,000 seeds), and by the independent, model-run check that traced them.

**How it showed.** After 60 slots without finality, a validator signed its status with lag 0. After a pause of 90 slots it signed lag 7. With f faulty validators, either makes an old status pass as fresh.

**Cause.** The signer trusted a clock reading before the one from which it was derived. And while the slots lead the clock, a pause looks like a correction of the clock, and moves the slot by only one.

**Fix.** A signer refuses an earlier reading. After a step back, or a step forward during a lead, the validator signs nothing until a quorum with agreeing clocks reports slots that are not ahead of its own. That quorum has a correct member of every quorum that has made a block final. The agreeing clock shows that a report was not buffered before the pause.

**What failed.** The simulator now has a workload that pauses validators, and its oracle also dates a block by when it became final, because it had skipped every block that was made during a lead. The first fix failed 9 of that workload's 150 seeds:

| First fix | Why it was wrong |
| --- | --- |
| Treat an earlier reading as the signer's own | A validator that is paused just after a step back keeps its lag for the whole pause |
| Add the skipped slots to the lag | A step back hides a pause of unknown length. A flag is simpler too |
| Ignore the slot in 32 by which a lead shrinks | The lag was one too small. It is now rounded up during a lead |
| Ignore a clock before the ledger's start | It shows slot 0 for ever. The validator now signs again once a later block is final |

An earlier prototype took any quorum of reports as the end of the doubt. That quorum can be the paused validator, f faulty ones and f that are ahead, which are too few to move its slot.

**Tests.** `status_signer_test.go`, the `clocks` workload, and its mutant `status_lag_omits_a_pause`.

**Cost.** One round trip without signatures after a step. A validator whose clock stays more than 2 slots from a quorum's after a step signs none, and relays use the others.

## The signer answered before the core saw the step

Seed 7008343 of a later 20,000 had a validator pause for 20 slots during a lead, while its clock was set back by 10. It signed before its core had taken the next reading, so it counted 10 slots, and a client accepted a status without a verdict that was 20 slots old.

During a lead, the signer now applies the core's rule itself: a reading that skips a slot gives the maximum lag. `TestSignerFromBeforeAPauseDuringALeadSignsTheMaximumLag` shows it. A step back that equals the pause to within a slot is still invisible in the clock, and without a lead so is any shorter one. The lag is then understated by that step until the peers' blocks arrive.
