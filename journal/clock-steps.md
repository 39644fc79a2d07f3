# Clock steps

**Decision.** A validator's slot may lead its clock. Validators adopt the slot that more than a third of them have reached, and the lead shrinks by one slot in 32.

## Problem

A validator ignored any slot below the highest that it had seen. After all clocks had been an hour ahead for 15 s, future slots were final, and no block could follow for an hour.

| Option | Outcome |
| --- | --- |
| Count slots by the monotonic clock | Not built. It does not help a validator that starts with a wrong clock, or a ledger that already has future slots |
| Only let the slot move back | Not built. It fixes one validator, but final blocks cannot be taken back |
| **An agreed lead** | Chosen. In `scenarios/clock-steps.yaml`, with 200 ms blocks, a new block was final 2.6 s after all 7 clocks were corrected; finality itself takes 2.4 s |

## Corrections

- The first version passed every scripted case, but 1 of 300 random schedules of steps, partitions and restarts never regained finality. The likely cause was validators that had voted for future slots
  while cut off, had moved back, and could not vote again. Validators now report the slot of their last vote if it is later, and 3,000 seeds pass.
- The history checker took a block's time from its slot, and failed G1 and G4. It now uses the time at which it saw a block whose slot is ahead.
  An aggregator's verdict age and an export's date had the same error.

The cost is that records made during a lead show a late time, for up to 32 times the length of the step.
