# A mirror's `as_of` covered a saved deletion that it lacked

**Found by** an independent, model-run test of leads from reading the code.

**Symptom.** After a clock step of the validators and a pause of the mirror, `as_of` was 2 s after `delete --wait saved` had returned.

**Cause.** It was the latest time at which the block could have been made, taken when a possibly old update arrived. It also advanced on a log that had a successor.

**Fix.** The mirror reads its clock first, and then asks the validators for the latest final block. Only the latest log's copy advances.

**Cost.** One query to each validator every two blocks.

**Tests.** `TestAsOfPrecedesTheQueryOfTheLedger`, `TestUnloadedSuccessorLeavesThePredecessorAsItIs`.
