# Overdue reports go on after the omission has ended

**Found by** the deterministic simulator (seed 9115285), and traced by an independent, model-run check, which repeated it on processes.

**How it showed.** An honest provider's epoch was `unverified` with `commitment_missing`. Its commitment had been late by a few blocks, one aggregator was slow, and one was faulty.

**Cause.** A member that cannot tell an omission from its own lag follows f + 1 reporters. That test counted any report of the epoch, of any age, and the member's own. One honest report and a faulty member therefore kept two followers reporting until the deadline. A member that was catching up followed in the same way.

| Option | Assessment |
| --- | --- |
| Count only reports above the last height at which this member saw an omission | The first prototype. It fixes the seed, but two followers that never saw the omission still sustain each other |
| A reason code for a followed report | Exact, but needs a new rules version |
| A follower repeats the height of the reports that it follows | No state. Both reports must then reach a block within the 4 blocks of one tolerance, so a slow ledger would get no verdict |
| A follower never has more reports than f + 1 members (chosen) | No format changes, and no timing is assumed |

**Fix.** Following cannot raise the largest count among honest members, so that count is at most the number of blocks in which an honest member saw an omission itself. A follower counts the reports that it has sent, because two followers would overtake each other by those in flight. Reports that the ledger can no longer take are forgotten.

**Test.** `TestEndedOmissionAndFalseReportsOnlyDelayAVerdict`, for both variants. The seed passed with the fix and failed without it, until later changes shifted its schedule.

**Cost.** A follower reaches the deadline at least one block after the members that it follows. Its grace period already put it 5 behind.
