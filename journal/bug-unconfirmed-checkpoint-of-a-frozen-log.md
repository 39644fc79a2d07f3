# An outage during a migration leaves an unconfirmed checkpoint `unverified`

**Found by** seed 372 of the deterministic simulator's `faults` workload, after an unrelated change had shifted the random stream.

**Symptom.** All 20 epochs of an honest provider's retired log were `unverified` with `commitment_missing`, also after every fault had ended.

**Cause.** The provider had `signs_unconfirmed`.

| Slot | Event |
| --- | --- |
| 33 | Two aggregators crash, so no epoch closes |
| 38 | The other two take the owner's retirement, and cosign nothing more. The owner lacks a third last head, so the ledger does not show it |
| 84 | The servers sign size 55, and lose their majority. Their last commitment has size 53 |
| 138 | A third aggregator is back, and its bundles name size 55 from epoch 0 on |
| 143, 164 | The ledger takes the retirement and the successor. The log freezes at size 53 |
| 259 | The servers are back. The contract takes no larger commitment, and size 55 has no confirmation that could replace one |

The first guess was that a recovering voter kept the servers down for ever. It only waited for a second voter, which was cut off and then down until slot 253.

**Why no rule closes the whole case.** An honest provider signs a checkpoint for one client, and fails before any aggregator has it. A dishonest one signs the same checkpoint after clients have written to the successor, which makes it a stale read. The ledger and the aggregators get the same messages in both runs, and G2 forbids `consistent` in the second. So the simulator's demand, a `consistent` last epoch for every honest provider, could not be met. Nothing is convicted, and no confirmed or saved operation is affected.

| Option | Result |
| --- | --- |
| A frozen log takes any commitment | Admits the stale read: the mutant `superseded_log_takes_commitments` |
| It takes one up to the size of the largest view that the ledger had at the freeze | Would cover this seed, but no view that is bundled later, and bundles come once an epoch. It needs new state and a new rules version. Not built |
| Members vouch for their last heads | [Rejected before](bug-retired-log-unverified.md) |

**Change.** Only the simulator's check. It accepts `unverified` as the last verdict if the provider has `signs_unconfirmed`, the log is frozen below a view on the ledger that no quorum has cosigned, and no leader ever saw the log retired but not yet frozen.
Its first version asked instead that every confirmed operation was committed, and failed 1 of 20 runs of the schedule. A member posts only its latest checkpoint, and none if that is unconfirmed. An earlier one would change no verdict, and the last heads have its writes.
The old check had also caught servers that sign for a retired log, but only by that verdict. A new rule fails at such a signature, and at one before the server has seen the ledger.

**Tests.** The workload `retirement` has three schedules that do not depend on the random stream, and two mutants. `TestUnconfirmedCheckpointIsCoveredAfterAnOutageUntilTheFreeze` is the expected failure: its aggregators hold the checkpoint before the freeze, so a new rule could cover it.
