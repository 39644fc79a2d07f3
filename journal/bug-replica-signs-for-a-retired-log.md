# One replica without the ledger left a retired log `unverified`

**Found by** seed 372 of the deterministic simulator's `faults` workload, after another shift of the random stream. The exemption for [an outage until the freeze](bug-unconfirmed-checkpoint-of-a-frozen-log.md) rightly did not cover it.

**Symptom.** With `signs_unconfirmed`, an honest provider's log froze at size 45, the aggregators bundled size 56, and every later epoch was `unverified`. G3 rules that out for the failure of one server.

**Cause.** Each replica stopped its early signing only when its own view of the ledger showed the retirement. A read replica was cut off from the validators for 15 s, and went on signing after the successor's registration.

| Option | Assessment |
| --- | --- |
| Early signing ends when the ledger's tip is old | A timer, and it stops the service in the outages for which the option exists |
| Replicas tell each other (chosen) | A replica that agrees on new heads hears its peers |

**Fix.** With `signs_unconfirmed`, a replica that knows of the retirement announces it every 100 ms, with its latest checkpoint. Its peers stop their early signing for good. The leader adopts the largest checkpoint, so it commits to one that a follower has signed after it had stopped itself.

**Cost.** The announcement has a trailing field in that case. A replica of an earlier release drops such announcements, and so stops only by its own view of the ledger.

**Limit.** A leader that is itself cut off from the ledger stops signing too, but its last checkpoint then depends on an aggregator's relay before the freeze.

**Tests.** `TestFollowerWithoutTheLedgerSignsNothingForAFrozenLog`, and the mutant `retirement_is_not_announced`.
