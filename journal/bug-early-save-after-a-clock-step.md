# The history checker called a final write saved too early

**Found by** a run of `scenarios/clock-steps.yaml`.

**How it showed.** In some runs, G1 failed for about 2.4 s of writes: each was saved "when no final commitment" held it.

**Cause.** The checker was wrong. It takes a block to be final no sooner than k slots after its own. A forward clock step starts a new slot at once, so two blocks can share one slot of real time.
In a traced failure, heights 27 and 28 arrived 59 ms apart, and height 16 was reported final after 28 had arrived, which is 12 deep. The estimate of block times allowed for this only between blocks after the step.

**Fix.** The estimate includes the blocks before the step. It changes nothing unless two blocks share a clock slot, and then moves the earlier ones by one slot.

**Wrong guess.** The change that dates records by the validators' clocks; the checker does not read those dates.

**Cost.** The monitor keeps one entry for each block.

**Test.** `TestBlockTimesAllowForASlotThatAClockStepShortens`.
