# A held violation query delayed the report of another view

**Found by** a model-run review of the violation notices, and confirmed in the deterministic simulator.

**Symptom.** Under `background`, a victim had not reported its stale read after the 1.5 s of G2. The bound in the code was 2.1 s, and needed no faulty aggregator.

**Cause.** The provider sent an invalid response just before the victim's view was due. The client asked it for that decoy's notices, and the provider held the query for its 0.75 s. The attempt's deadline considered only its own views.

**Fix.** A relayed attempt also ends when any waiting view must be reported at the latest.

**Cost.** None for a provider that answers.

**Tests.** The workload `notices` has seven schedules with one scripted client. It requires a report of each stale read within 1.5 s, and at a correct member within 2.75 s more. No call may fail closed on a provider with one valid log, in any workload.

| Mutant | Schedule | Caught in 20 seeds |
| --- | --- | --- |
| One notice suffices | Notices for a valid log | 20 |
| 2f notices suffice | Notices of 2f members on a side branch | 20 |
| A member signs without evidence | Notices for a valid log | 20 |
| A member signs for a view that it lacks | Notices for a second victim | 20 |
| The signature names no view | Notices of another view | 20 |
| Notices close every report of their attempt | Decoys in the victim's attempt | 20 |
| A held query is never late | Held query of the victim | 20 |
| This bug | Held query of a decoy | 20 |

The first schedules caught five of these in only 4 to 15 seeds, because their provider waited 50 ms for notices that take up to 80.
